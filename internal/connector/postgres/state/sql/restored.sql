-- A guard needs its table's lock, which a vacuum, a superuser or a prepared transaction may keep for hours. A REVOKE needs none.
-- So on a closed side, tables that have to wait for their guards are closed by their rights alone until then.

-- Revokes what close_grants does, and the rights that it leaves to the guards. It passes over a table that it cannot change at once.
CREATE OR REPLACE FUNCTION _tidemark.withhold_all(readers text[], members oid[]) RETURNS void LANGUAGE plpgsql SET lock_timeout = '20ms' AS $$
DECLARE rest _tidemark.grants[];
BEGIN
    PERFORM _tidemark.lend_table(oid) FROM pg_class WHERE oid = ANY (members) AND NOT relispartition;
    PERFORM _tidemark.close_grants(readers, members);
    rest := ARRAY(
        SELECT ('TABLE', c.oid, attnum, grantee, is_grantable, array_agg(privilege_type), false, false, null, null, null, relowner)::_tidemark.grants
        FROM pg_class c,
        LATERAL (SELECT 0::int2, coalesce(relacl, acldefault('r', relowner))
                 UNION ALL SELECT attnum, attacl FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) AS own (attnum, acl), aclexplode(acl) AS p
        WHERE c.oid = ANY (members) AND grantor = relowner AND grantee <> quote_ident(current_user)::regrole
          AND (privilege_type IN ('UPDATE', 'DELETE', 'TRUNCATE') OR (privilege_type, relkind, grantee) = ('SELECT', 'p', relowner))
          AND (grantee = relowner OR grantee NOT IN (SELECT passed.grantor FROM aclexplode(acl) AS passed)) -- which could not be given back
        GROUP BY c.oid, attnum, relowner, grantee, is_grantable);
    PERFORM _tidemark.change_grants(false, rest);
    INSERT INTO _tidemark.grants SELECT * FROM unnest(rest);
EXCEPTION WHEN OTHERS THEN
    PERFORM _tidemark.withhold_all(readers, members[:half]), _tidemark.withhold_all(readers, members[half + 1:]) FROM div(cardinality(members), 2) AS half WHERE half > 0;
END $$;

-- A restore may give a table to an owner whose role this user lacks. Until it has that role, the administrator's function
-- closes the table by its rights alone. This reports whether that has taken any. What it takes is on record, like any other right.
CREATE OR REPLACE FUNCTION _tidemark.withhold_by_deputy(roots oid[]) RETURNS boolean LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
DECLARE taken _tidemark.grants[] := ARRAY(
    SELECT ('TABLE', c.oid, attnum, grantee, is_grantable, array_agg(DISTINCT privilege_type), false, false, null, null, null, relowner)::_tidemark.grants
    FROM _tidemark.migration m, _tidemark.members_of(roots) JOIN pg_class c ON c.oid = member,
    LATERAL (SELECT 0::int2, coalesce(relacl, acldefault('r', relowner))
             UNION ALL SELECT attnum, attacl FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) AS own (attnum, acl), aclexplode(acl)
    WHERE m.step IN (3, 5, 6) AND _tidemark.right_lacked(c.oid) IS NOT NULL AND privilege_type IN ('SELECT', 'INSERT', 'UPDATE', 'DELETE', 'TRUNCATE')
      AND NOT EXISTS (SELECT FROM pg_roles r WHERE r.oid = grantee AND (rolsuper OR rolname = m.own_user))
    GROUP BY c.oid, attnum, relowner, grantee, is_grantable);
BEGIN
    IF taken = '{}' OR NOT _tidemark.has_deputy('withhold') THEN
        RETURN false;
    END IF;
    PERFORM FROM _tidemark.migration WHERE step IN (3, 5, 6) FOR UPDATE;
    IF NOT FOUND THEN
        RETURN false;
    END IF;
    INSERT INTO _tidemark.grants SELECT * FROM unnest(taken) EXCEPT SELECT * FROM _tidemark.grants;
    PERFORM _tidemarkadmin.withhold(object, grantee) FROM (SELECT DISTINCT object, grantee FROM unnest(taken)) AS held;
    RETURN true;
END $$;

-- Reports whether the side is closed, and has had to close some of these tables by their rights: a lock or their owner is in the way of their guards.
CREATE OR REPLACE FUNCTION _tidemark.close_ahead_of_guards(migration_id text, roots oid[]) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    m _tidemark.migration := _tidemark.current(migration_id);
    members oid[] := ARRAY(
        SELECT member FROM _tidemark.members_of(ARRAY(SELECT unnest(roots) EXCEPT SELECT root::oid FROM _tidemark.tables WHERE NOT released))
        WHERE m.step IN (3, 5, 6) AND _tidemark.right_lacked(member) IS NULL);
    withheld boolean := _tidemark.withhold_by_deputy(roots);
    regained oid[] := ARRAY(SELECT DISTINCT object::oid FROM _tidemark.grants WHERE object::oid = ANY (members) AND NOT lent AND NOT placeheld AND 'INSERT' = ANY (privileges));
BEGIN
    IF regained <> '{}' THEN -- This user has come by their owner's role, so it closes them its own way, which leaves it the right to lock them.
        PERFORM FROM _tidemark.migration FOR UPDATE;
        PERFORM _tidemark.open_grants_on(regained), _tidemark.close_grants(readers, regained), _tidemark.withhold_all(readers, regained)
        FROM _tidemark.migration WHERE step IN (3, 5, 6);
    END IF;
    IF NOT EXISTS (SELECT FROM pg_locks JOIN pg_database d ON d.oid = database
                   WHERE datname = current_database() AND relation = ANY (members) AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'SIReadLock')) THEN
        RETURN withheld;
    END IF;
    SELECT * INTO m FROM _tidemark.migration WHERE step IN (3, 5, 6) FOR UPDATE;
    PERFORM _tidemark.withhold_all(m.readers, members) WHERE m.id = migration_id;
    RETURN FOUND;
END $$;

-- Gives the latter back once a table has its guards. They have no placeholders, so a REVOKE of them would leave no trace.
CREATE OR REPLACE FUNCTION _tidemark.leave_to_guards(t oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE rest _tidemark.grants[];
BEGIN
    WITH due AS (
        DELETE FROM _tidemark.grants g WHERE NOT lent AND NOT placeheld AND (attnum = 0 OR privileges = '{UPDATE}')
        AND privileges <@ ARRAY['UPDATE', 'DELETE', 'TRUNCATE', CASE grantee WHEN owner THEN 'SELECT' END]
        AND object::oid IN (SELECT member FROM _tidemark.members_of(ARRAY[t])) RETURNING g)
    SELECT array_agg(g) INTO rest FROM due;
    PERFORM _tidemark.change_grants(true, rest) WHERE rest IS NOT NULL;
END $$;
