CREATE OR REPLACE FUNCTION _tidemark.grant_of(object oid, attnum int, grantee oid, grantable boolean, privileges text[], lent boolean, owner oid DEFAULT NULL)
RETURNS _tidemark.grants LANGUAGE sql IMMUTABLE AS $$
    SELECT ('TABLE', object, attnum, grantee, grantable, privileges, lent, NOT lent, null, null, null, owner)::_tidemark.grants
$$;

-- The statement without which this user can change nothing about a table, or null.
CREATE OR REPLACE FUNCTION _tidemark.right_lacked(t oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN NOT pg_has_role(relowner, 'USAGE') THEN format('GRANT %s TO %I', relowner::regrole, current_user)
                WHEN NOT has_schema_privilege(relnamespace, 'USAGE') THEN format('GRANT USAGE ON SCHEMA %s TO %I', relnamespace::regnamespace, current_user) END
    FROM pg_catalog.pg_class WHERE oid = t
$$;

-- Runs a statement as another role within an event trigger, where the server forbids SET ROLE. It returns false unless this user can take that role.
CREATE OR REPLACE FUNCTION _tidemark.run_as(role name, statement text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('GRANT CREATE ON SCHEMA _tidemark TO %I;
                    CREATE FUNCTION _tidemark.errand() RETURNS void LANGUAGE sql SECURITY DEFINER AS %L; ALTER FUNCTION _tidemark.errand OWNER TO %1$I;
                    SELECT _tidemark.errand(); DROP FUNCTION _tidemark.errand; REVOKE CREATE ON SCHEMA _tidemark FROM %1$I', role, statement);
    RETURN true;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN false;
END $$;

-- Grants or revokes, with one statement for all who have the same rights, since each writes every table's row in the catalog again.
-- What has been dropped since is left out: its name reads as its number.
-- It takes the owner's role where it can. The server would otherwise act for any role of this user's that has a grant option.
CREATE OR REPLACE FUNCTION _tidemark.change_grants(give boolean, grants _tidemark.grants[]) RETURNS void
LANGUAGE plpgsql SET jit = off SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    own regrole := (SELECT to_regrole(quote_ident(own_user)) FROM _tidemark.migration);
    own_role text := current_setting('role');
    statement text;
    grantor name;
BEGIN
    FOR statement, grantor IN
        SELECT format(CASE WHEN give THEN 'GRANT %s ON %s %s TO %s %s' ELSE 'REVOKE %s ON %s %s FROM %s CASCADE' END,
                   (SELECT string_agg(concat(privilege, '(' || quote_ident(attname) || ')'), ', ') FROM unnest(privileges) AS privilege),
                   kind, objects, grantees, CASE WHEN grantable THEN 'WITH GRANT OPTION' END),
               CASE WHEN has_schema_privilege(relowner, relnamespace, 'USAGE') THEN pg_get_userbyid(relowner) END
        FROM (SELECT kind, a.attname, grantable, privileges, roles, relowner, relnamespace, string_agg(name, ', ') AS objects
              FROM (SELECT kind, object, attnum, grantable, privileges, array_agg(DISTINCT coalesce(grantee, own)) AS roles,
                           CASE kind WHEN 'TABLE' THEN object::text ELSE object::oid::regprocedure::text END AS name
                    FROM unnest(grants) GROUP BY kind, object, attnum, grantable, privileges) AS g
              LEFT JOIN LATERAL (SELECT * FROM pg_attribute WHERE g.attnum <> 0 AND (attrelid, attnum) = (object, g.attnum) LIMIT 1) AS a ON true
              LEFT JOIN LATERAL (SELECT * FROM pg_class WHERE oid = object LIMIT 1) AS c ON true
              WHERE name <> object::oid::text AND (g.attnum = 0 OR NOT a.attisdropped)
              GROUP BY kind, a.attname, grantable, privileges, roles, relowner, relnamespace) AS alike,
        LATERAL (SELECT string_agg(CASE role::oid WHEN 0 THEN 'PUBLIC' ELSE role::text END, ', ')
                 FROM unnest(roles) AS role WHERE role::text <> role::oid::text) AS named (grantees)
        WHERE grantees IS NOT NULL ORDER BY grantable = give
    LOOP
        BEGIN
            PERFORM set_config('role', grantor, true) WHERE grantor IS NOT NULL;
        EXCEPTION WHEN insufficient_privilege THEN
            IF EXISTS (SELECT FROM pg_roles WHERE rolname = current_user AND rolname <> grantor AND NOT rolsuper) THEN
                CONTINUE WHEN _tidemark.run_as(grantor, statement);
            END IF;
        END;
        EXECUTE statement;
        PERFORM set_config('role', own_role, true) WHERE current_setting('role') <> own_role;
    END LOOP;
END $$;

-- The columns of each table with a column's grant on record. Its gaps are those that dropped columns have left in the numbers.
CREATE OR REPLACE VIEW _tidemark.granted_columns AS
SELECT attrelid, attnum, attname, count(*) FILTER (WHERE attisdropped) OVER (PARTITION BY attrelid) AS gaps
FROM pg_attribute WHERE attrelid = ANY (ARRAY(SELECT DISTINCT object::oid FROM _tidemark.grants WHERE attnum > 0));

-- A column keeps its number when it is renamed, and its name when a dump is restored, which closes the gaps.
-- The planner has no statistics on these rows, and would compare each with every other.
CREATE OR REPLACE FUNCTION _tidemark.follow_columns() RETURNS void LANGUAGE plpgsql SET enable_nestloop = off SET jit = off AS $$
BEGIN
    UPDATE _tidemark.grants g
    SET attnum = coalesce((SELECT a.attnum FROM pg_attribute a WHERE (a.attrelid, a.attname) = (object, seen_name)), 32767), -- which no column has
        seen_table = NULL
    FROM (SELECT DISTINCT attrelid, gaps FROM _tidemark.granted_columns) AS t
    WHERE t.attrelid = object::oid AND (seen_table <> t.attrelid OR seen_table = t.attrelid AND seen_gaps > t.gaps);
    UPDATE _tidemark.grants g SET (seen_table, seen_name, seen_gaps) = (c.attrelid, c.attname, c.gaps)
    FROM _tidemark.granted_columns c
    WHERE (c.attrelid, c.attnum) = (object::oid, g.attnum) AND g.attnum > 0 AND (seen_table, seen_name, seen_gaps) IS DISTINCT FROM (c.attrelid, c.attname, c.gaps);
END $$;

-- A new owner takes over the former one's rights, placeholders included.
CREATE OR REPLACE FUNCTION _tidemark.follow_owners(objects oid[]) RETURNS void LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan AS $$
BEGIN
    UPDATE _tidemark.grants SET owner = relowner, grantee = CASE WHEN grantee = owner THEN relowner ELSE grantee::oid END
    FROM pg_class c WHERE c.oid = object::oid AND c.oid = ANY (objects) AND owner <> relowner;
END $$;

-- This user may be working through grants that the fence revokes, so it is lent some of its own until the end.
CREATE OR REPLACE FUNCTION _tidemark.lend(kind text, objects oid[], privileges text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE lent _tidemark.grants[] := ARRAY(
    SELECT _tidemark.grant_of(object, 0, quote_ident(nullif(current_user::text, own_user))::regrole, false, privileges, true)
    FROM _tidemark.migration, unnest(objects) AS object WHERE cardinality(privileges) > 0);
BEGIN
    PERFORM _tidemark.change_grants(true, lent);
    INSERT INTO _tidemark.grants SELECT * FROM unnest(lent) EXCEPT SELECT * FROM _tidemark.grants WHERE object::oid = ANY (objects);
END $$;

-- A revoked grant leaves a placeholder: the same right on the system column tableoid, which opens nothing.
-- A REVOKE on the table takes that too. So what an administrator revokes from a closed side is not granted again.
CREATE OR REPLACE FUNCTION _tidemark.placeholders(grants _tidemark.grants[]) RETURNS _tidemark.grants[] LANGUAGE sql STABLE
RETURN ARRAY(
    SELECT _tidemark.grant_of(object, -6, grantee, grantable, array_remove(privileges, 'TRUNCATE'), false)
    FROM unnest(grants) WHERE placeheld AND privileges <> '{TRUNCATE}');

-- What is on record as revoked from some tables, as far as its placeholders still stand.
CREATE OR REPLACE FUNCTION _tidemark.withheld(objects oid[]) RETURNS _tidemark.grants[]
LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan SET enable_nestloop = off SET jit = off AS $$
BEGIN
    RETURN ARRAY(
        WITH standing AS MATERIALIZED (
            SELECT attrelid, p.grantee, array_agg(privilege_type) AS rights, array_agg(privilege_type) FILTER (WHERE is_grantable) AS options
            FROM pg_attribute, aclexplode(attacl) AS p WHERE attrelid = ANY (objects) AND attnum = -6 GROUP BY 1, 2)
        SELECT (kind, object, attnum, g.grantee, passable, array_agg(DISTINCT privilege), false, placeheld, seen_table, seen_name, seen_gaps, owner)::_tidemark.grants
        FROM _tidemark.grants g LEFT JOIN standing s ON (s.attrelid, s.grantee) = (object::oid, g.grantee::oid), unnest(privileges) AS privilege,
        LATERAL (SELECT NOT placeheld OR privilege = 'TRUNCATE') AS has (none),
        LATERAL (SELECT grantable AND (has.none OR privilege = ANY (options)) IS TRUE) AS still (passable)
        WHERE NOT lent AND object::oid = ANY (objects) AND (has.none OR privilege = ANY (rights))
        GROUP BY object, g.grantee, attnum, passable, placeheld, seen_table, seen_name, seen_gaps, owner, kind);
END $$;

-- Revokes what would open the tables. It changes nothing that is as it should be, and the record holds a grant once however often it is made.
CREATE OR REPLACE FUNCTION _tidemark.close_grants(readers text[], among oid[] DEFAULT NULL) RETURNS void LANGUAGE plpgsql SET jit = off AS $$
DECLARE
    members oid[] := coalesce(among, ARRAY(SELECT member FROM _tidemark.members));
    revoked _tidemark.grants[];
    earlier _tidemark.grants[];
    stuck bigint;
BEGIN
    PERFORM _tidemark.follow_columns(), _tidemark.follow_owners(members);
    PERFORM _tidemark.settle_loans(readers) WHERE readers <> '{}'; -- or a loan that a fenced user has come to share would be taken for a grant
    SELECT array_agg(_tidemark.grant_of(object, attnum, grantee, grantable, privileges, false, owner)), count(passed_on_by) INTO revoked, stuck
    FROM _tidemark.fenced_grants(members, readers);
    IF stuck > 0 THEN
        RAISE '% grants on the tables were not made by their owner, and this user cannot revoke them: run check', stuck;
    ELSIF revoked IS NULL THEN
        RETURN;
    END IF;
    -- A new placeholder must not stand for an earlier grant that has lost its own.
    earlier := ARRAY(
        SELECT g FROM unnest(_tidemark.withheld(ARRAY(SELECT DISTINCT object::oid FROM unnest(revoked)))) g
        WHERE ((object::oid, grantee::oid) IN (SELECT object::oid, grantee::oid FROM unnest(revoked))) IS TRUE);
    DELETE FROM _tidemark.grants WHERE NOT lent AND ((object::oid, grantee::oid) IN (SELECT object::oid, grantee::oid FROM unnest(revoked))) IS TRUE;
    INSERT INTO _tidemark.grants SELECT * FROM unnest(earlier || revoked);
    PERFORM _tidemark.change_grants(false, revoked);
    PERFORM _tidemark.change_grants(true, _tidemark.placeholders(earlier || revoked));
    PERFORM _tidemark.settle_loans(readers) WHERE readers <> '{}';
    PERFORM _tidemark.follow_columns();
END $$;

-- Gives back what is withheld. What this user may not give stays on record.
CREATE OR REPLACE FUNCTION _tidemark.open_grants_on(objects oid[]) RETURNS void LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan SET jit = off AS $$
DECLARE
    readers oid[] := ARRAY(SELECT r.oid FROM _tidemark.migration m JOIN pg_roles r ON rolname = ANY (m.readers));
    due _tidemark.grants[];
BEGIN
    objects := ARRAY(SELECT t FROM unnest(objects) AS t WHERE _tidemark.right_lacked(t) IS NULL);
    PERFORM _tidemark.follow_columns(), _tidemark.follow_owners(objects);
    PERFORM _tidemark.recall(ARRAY(SELECT g FROM _tidemark.grants g WHERE lent AND grantee::oid = ANY (readers) AND object::oid = ANY (objects))) WHERE readers <> '{}';
    due := _tidemark.withheld(objects);
    PERFORM _tidemark.change_grants(false, _tidemark.placeholders(due));
    PERFORM _tidemark.change_grants(true, due), _tidemark.take_from_gates(objects);
    DELETE FROM _tidemark.grants WHERE NOT lent AND object::oid = ANY (objects);
END $$;

CREATE OR REPLACE FUNCTION _tidemark.closed_tables() RETURNS oid[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT DISTINCT object::oid FROM _tidemark.grants WHERE NOT lent)
$$;

-- The open transactions that have changed these tables' rows in the catalog. A GRANT would wait for them, whatever locks they hold.
CREATE OR REPLACE FUNCTION _tidemark.alterers(objects oid[]) RETURNS TABLE (object oid, virtualtransaction text) LANGUAGE sql STABLE AS $$
    WITH changed AS MATERIALIZED (
        SELECT oid, xmax FROM pg_catalog.pg_class WHERE oid = ANY (objects) AND xmax <> 0
        UNION ALL SELECT attrelid, xmax FROM pg_catalog.pg_attribute WHERE attrelid = ANY (objects) AND xmax <> 0)
    SELECT oid, virtualtransaction FROM changed JOIN pg_catalog.pg_locks ON transactionid = xmax AND granted AND pid IS DISTINCT FROM pg_backend_pid()
$$;

-- A side opens after a switch is decided, so this neither waits long nor fails. It leaves the tables that it cannot open for finish_opening.
DROP FUNCTION IF EXISTS _tidemark.open_grants();
CREATE OR REPLACE FUNCTION _tidemark.open_grants(objects oid[]) RETURNS void LANGUAGE plpgsql SET lock_timeout = '5ms' AS $$
BEGIN
    objects := ARRAY(SELECT unnest(objects) EXCEPT SELECT object FROM _tidemark.alterers(objects));
    PERFORM _tidemark.open_grants_on(objects) WHERE objects <> '{}';
EXCEPTION WHEN OTHERS THEN
    PERFORM _tidemark.open_grants(objects[:half]), _tidemark.open_grants(objects[half + 1:]) FROM div(cardinality(objects), 2) AS half WHERE half > 0;
END $$;

-- The placeholders that stand for no grant on record, as when a closed table is restored from a dump of it alone.
CREATE OR REPLACE VIEW _tidemark.forgotten_grants AS
SELECT member::regclass, CASE role WHEN 0 THEN 'PUBLIC' ELSE role::regrole::text END AS grantee FROM (
    SELECT member, p.grantee FROM _tidemark.members JOIN pg_attribute a ON (a.attrelid, a.attnum) = (member, -6), aclexplode(a.attacl) AS p
    EXCEPT SELECT object::oid, grantee::oid FROM _tidemark.grants WHERE NOT lent) AS forgotten (member, role);

-- Puts every privilege back as it was before the migration.
CREATE OR REPLACE FUNCTION _tidemark.restore_privileges() RETURNS void LANGUAGE plpgsql AS $$
DECLARE lacked record;
BEGIN
    PERFORM _tidemark.set_keepers(false); -- they would take back what is granted here
    PERFORM _tidemark.forget_strangers() FROM _tidemark.migration WHERE step = 6;
    PERFORM _tidemark.restore_row_security();
    PERFORM _tidemark.open_grants_on(_tidemark.closed_tables());
    FOR lacked IN SELECT object, fix FROM _tidemark.grants, _tidemark.right_lacked(object) AS fix WHERE NOT lent AND fix IS NOT NULL LOOP
        RAISE 'the migration''s user may no longer give back the rights that the fence took on the table % (fix: %)', lacked.object, lacked.fix;
    END LOOP;
    PERFORM _tidemark.change_grants(false, ARRAY(SELECT g FROM _tidemark.grants g WHERE _tidemark.right_lacked(object) IS NULL));
    PERFORM _tidemark.drop_gates();
    PERFORM _tidemark.reopen_sequences(id) FROM _tidemark.migration WHERE step = 6;
    DELETE FROM _tidemark.grants;
END $$;
