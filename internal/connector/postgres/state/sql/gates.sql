-- A pause has no time to change very many grants. So the rights that closing takes from a role go beforehand to a role of
-- Tidemark's, its gate, and a switch changes only whether the role is a member of that. The tables' own grants are then withheld,
-- as on any closed side. A closed side keeps its gates. A live one has them only around a switch, and its event triggers with them.

CREATE OR REPLACE FUNCTION _tidemark.digest(text) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT left(encode(sha256(convert_to($1, 'UTF8')), 'hex'), 16)
$$;

-- Roles belong to the whole server, which may have a copy of this database.
CREATE OR REPLACE FUNCTION _tidemark.gate_prefix() RETURNS text LANGUAGE sql STABLE AS $$
    SELECT 'tidemark_gate_' || _tidemark.digest(id || ' ' || current_database()) || '_' FROM _tidemark.migration
$$;

-- No later role of the same name or number has the same gate.
CREATE OR REPLACE FUNCTION _tidemark.gate_name(holder oid) RETURNS name LANGUAGE sql STABLE AS $$
    SELECT _tidemark.gate_prefix() || _tidemark.digest(holder::text || ' ' || holder::regrole::text)
$$;

CREATE OR REPLACE FUNCTION _tidemark.gates() RETURNS oid[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT oid FROM pg_catalog.pg_roles WHERE rolname::text ^@ (SELECT _tidemark.gate_prefix()))
$$;

-- Whoever makes a role may be its member, but only to manage it.
CREATE OR REPLACE FUNCTION _tidemark.gate_members() RETURNS TABLE (gate oid, member oid) LANGUAGE sql STABLE AS $$
    SELECT roleid, member FROM pg_catalog.pg_auth_members
    WHERE roleid IN (SELECT unnest(_tidemark.gates())) AND pg_get_userbyid(member) <> (SELECT own_user FROM _tidemark.migration)
$$;

-- The tables on which some of these gates have a right.
CREATE OR REPLACE FUNCTION _tidemark.gated(gates oid[]) RETURNS oid[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT DISTINCT objid FROM pg_catalog.pg_shdepend
                 WHERE gates <> '{}' AND refclassid = 'pg_catalog.pg_authid'::regclass AND refobjid = ANY (gates) AND classid = 'pg_catalog.pg_class'::regclass
                   AND dbid = (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))
$$;

-- The tables whose rights are withheld, and are not had through gates either. A gate that could not be shut has had its own withheld.
CREATE OR REPLACE FUNCTION _tidemark.unopened() RETURNS oid[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT unnest(_tidemark.closed_tables()) EXCEPT (
        SELECT unnest(_tidemark.gated(_tidemark.gates()))
        EXCEPT SELECT object::oid FROM _tidemark.grants WHERE grantee::oid IN (SELECT unnest(_tidemark.gates()))
        EXCEPT SELECT unnest(_tidemark.gated(ARRAY(SELECT unnest(_tidemark.gates()) EXCEPT SELECT gate FROM _tidemark.gate_members())))))
$$;

CREATE OR REPLACE FUNCTION _tidemark.swing_gates(open boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE statement text;
BEGIN
    IF _tidemark.gates() = '{}' THEN
        RETURN;
    END IF;
    FOR statement IN
        WITH members AS MATERIALIZED (SELECT * FROM _tidemark.gate_members()),
             holders AS MATERIALIZED (SELECT oid, to_regrole(_tidemark.gate_name(oid)) AS gate FROM pg_roles WHERE open)
        SELECT format('REVOKE %s FROM %s', gate::regrole, member::regrole) FROM members WHERE NOT open
        UNION ALL
        SELECT format('GRANT %s TO %s %s', gate, oid::regrole, CASE WHEN current_setting('server_version_num')::int >= 160000 THEN 'WITH INHERIT TRUE, SET FALSE' END)
        FROM holders WHERE gate IS NOT NULL AND (gate::oid, oid) NOT IN (TABLE members)
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- A fence must move all the same. It then finds the tables unopened, or the gates' rights among those that it has to revoke.
CREATE OR REPLACE FUNCTION _tidemark.try_to_swing_gates(open boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM _tidemark.swing_gates(open);
EXCEPTION WHEN insufficient_privilege THEN
    RETURN;
END $$;

-- How many grants a switch would have to change on each table whose rights can go to gates, and have not.
CREATE OR REPLACE FUNCTION _tidemark.gateable(m _tidemark.migration, objects oid[]) RETURNS TABLE (object oid, grants bigint)
LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan SET jit = off AS $$
#variable_conflict use_column
BEGIN
    objects := ARRAY(SELECT unnest(objects) EXCEPT SELECT unnest(_tidemark.gated(_tidemark.gates())));
    RETURN QUERY
    SELECT object, count(*) FROM (
        SELECT object, grantee, grantable OR passed_on_by IS NOT NULL FROM _tidemark.fenced_grants(CASE m.step WHEN 4 THEN objects END, m.readers)
        UNION ALL SELECT object, grantee, grantable OR NOT placeheld FROM _tidemark.grants WHERE NOT lent AND object::oid = ANY (objects)
    ) AS g (object, grantee, odd)
    GROUP BY object HAVING bool_and(NOT odd AND grantee IN (SELECT oid FROM _tidemark.gate_holders())) AND _tidemark.right_lacked(object) IS NULL;
END $$;

-- Moves some tables' rights to gates, at one instant.
CREATE OR REPLACE FUNCTION _tidemark.gate(migration_id text, objects oid[]) RETURNS void LANGUAGE plpgsql SET lock_timeout = '100ms' SET jit = off AS $$
DECLARE
    m _tidemark.migration := _tidemark.hold(migration_id);
    due _tidemark.grants[];
    gate name;
BEGIN
    IF m.step NOT IN (4, 5) THEN
        RETURN;
    END IF;
    PERFORM _tidemark.hold_grants(), _tidemark.set_keepers(true);
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtfoid = '_tidemark.keep_grants'::regproc) THEN
        RETURN; -- a REVOKE would leave the gate its right
    END IF;
    objects := ARRAY(SELECT object FROM _tidemark.gateable(m, objects) EXCEPT SELECT object FROM _tidemark.alterers(objects));
    PERFORM _tidemark.close_grants(m.readers, objects) WHERE m.step = 4;
    due := _tidemark.withheld(objects);
    IF EXISTS (SELECT FROM unnest(due) WHERE grantable OR grantee::oid NOT IN (SELECT oid FROM _tidemark.gate_holders())) THEN
        RAISE lock_not_available; -- a GRANT has come in between
    END IF;
    FOR gate IN SELECT name FROM (SELECT DISTINCT grantee FROM unnest(due)) AS holders, _tidemark.gate_name(grantee) AS name WHERE to_regrole(name) IS NULL LOOP
        EXECUTE format('CREATE ROLE %I', gate);
    END LOOP;
    IF EXISTS (SELECT FROM _tidemark.gate_members() g WHERE pg_get_userbyid(g.gate) <> _tidemark.gate_name(member))
       OR EXISTS (SELECT FROM pg_roles WHERE rolcanlogin AND oid = ANY (_tidemark.gates())) THEN
        RAISE 'a role whose name starts with % can log in, or has been granted to another: undo that', _tidemark.gate_prefix();
    END IF;
    PERFORM _tidemark.change_grants(true, ARRAY(
        WITH gates AS MATERIALIZED (SELECT grantee, to_regrole(_tidemark.gate_name(grantee)) AS role FROM unnest(due) GROUP BY grantee)
        SELECT _tidemark.grant_of(object, attnum, role, false, privileges, true) FROM unnest(due) JOIN gates USING (grantee)));
    PERFORM _tidemark.swing_gates(true) WHERE m.step = 4;
END $$;

CREATE OR REPLACE FUNCTION _tidemark.take_from_gates(objects oid[]) RETURNS void LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan AS $$
DECLARE gates oid[] := _tidemark.gates();
BEGIN
    PERFORM _tidemark.change_grants(false, ARRAY(
        SELECT DISTINCT _tidemark.grant_of(objid, 0, refobjid, false, '{SELECT,INSERT,TRUNCATE}', true) FROM pg_shdepend
        WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND classid = 'pg_class'::regclass AND objid = ANY (objects)
          AND refclassid = 'pg_authid'::regclass AND refobjid = ANY (gates)))
    WHERE gates <> '{}';
END $$;

-- What the gates have on some tables and their holders would not have, and the reverse. DROP OWNED or a new owner changes rights with no REVOKE.
CREATE OR REPLACE FUNCTION _tidemark.gate_misfits(objects oid[]) RETURNS TABLE (object oid, attnum int2, gate oid, privilege text, surplus boolean)
LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan SET enable_nestloop = off SET jit = off AS $$
#variable_conflict use_column
BEGIN
    RETURN QUERY
    WITH due AS MATERIALIZED (SELECT * FROM unnest(_tidemark.withheld(objects))),
         holders AS MATERIALIZED (SELECT grantee, to_regrole(_tidemark.gate_name(grantee))::oid AS gate FROM due WHERE grantee::text <> grantee::oid::text GROUP BY grantee),
         lists (object, attnum, acl) AS (
             SELECT oid, 0::int2, relacl FROM pg_class WHERE oid = ANY (objects)
             UNION ALL SELECT attrelid, attnum, attacl FROM pg_attribute WHERE attrelid = ANY (objects) AND attnum > 0 AND NOT attisdropped)
    SELECT object, attnum, gate, privilege, bool_and(had) FROM (
        SELECT object, attnum, grantee, privilege_type, true FROM lists, aclexplode(acl) WHERE grantee IN (SELECT unnest(_tidemark.gates()))
        UNION ALL SELECT object::oid, attnum::int2, gate, unnest(privileges), false FROM due JOIN holders USING (grantee)
    ) AS rights (object, attnum, gate, privilege, had)
    GROUP BY object, attnum, gate, privilege HAVING bool_and(had) = bool_or(had);
END $$;

-- Takes that surplus from the gates. A table on which it has gone to somebody else leaves them.
CREATE OR REPLACE FUNCTION _tidemark.trim_gates(objects oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    replication_role text := current_setting('session_replication_role');
    surplus _tidemark.grants[];
    step int;
BEGIN
    objects := ARRAY(SELECT t FROM unnest(_tidemark.gated(_tidemark.gates())) AS t WHERE t IN (SELECT unnest(objects)) AND _tidemark.right_lacked(t) IS NULL);
    SELECT array_agg(_tidemark.grant_of(object, attnum, gate, false, ARRAY[privilege], true)) INTO surplus
    FROM _tidemark.gate_misfits(objects) AS m WHERE objects <> '{}' AND m.surplus;
    IF surplus IS NULL THEN
        RETURN;
    END IF;
    step := (_tidemark.hold_for_keeper()).step;
    PERFORM set_config('session_replication_role', 'replica', true); -- so that what follows fires no event trigger
    PERFORM _tidemark.change_grants(false, surplus);
    objects := ARRAY(SELECT DISTINCT object FROM _tidemark.gate_misfits(ARRAY(SELECT DISTINCT object::oid FROM unnest(surplus))));
    PERFORM CASE WHEN step IN (1, 4) THEN _tidemark.open_grants_on(objects) ELSE _tidemark.take_from_gates(objects) END;
    PERFORM set_config('session_replication_role', replication_role, true);
END $$;

-- Drops the gates once they have no rights here. One that a copy of the database still names stays, with no member.
CREATE OR REPLACE FUNCTION _tidemark.drop_gates() RETURNS void LANGUAGE plpgsql AS $$
DECLARE gate regrole;
BEGIN
    IF _tidemark.gated(_tidemark.gates()) <> '{}' THEN
        RETURN;
    END IF;
    PERFORM _tidemark.try_to_swing_gates(false);
    FOREACH gate IN ARRAY _tidemark.gates() LOOP
        BEGIN
            EXECUTE format('DROP ROLE %s', gate);
        EXCEPTION WHEN dependent_objects_still_exist OR insufficient_privilege THEN NULL;
        END;
    END LOOP;
END $$;

-- Takes some tables' rights from the gates of a side that is live, and gives them back, or of one that is retired.
CREATE OR REPLACE FUNCTION _tidemark.ungate(migration_id text, objects oid[]) RETURNS void LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
DECLARE m _tidemark.migration;
BEGIN
    SELECT * INTO m FROM _tidemark.migration WHERE id = migration_id AND step IN (4, 6) FOR UPDATE;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    PERFORM _tidemark.hold_grants();
    objects := ARRAY(SELECT t FROM unnest(objects) AS t WHERE _tidemark.right_lacked(t) IS NULL EXCEPT SELECT object FROM _tidemark.alterers(objects));
    PERFORM CASE m.step WHEN 4 THEN _tidemark.open_grants_on(objects) ELSE _tidemark.take_from_gates(objects) END, _tidemark.drop_gates();
    PERFORM _tidemark.set_keepers(false) WHERE m.step = 4 AND _tidemark.gated(_tidemark.gates()) = '{}';
END $$;

-- Before a user's GRANT or REVOKE on a side that is open, the tables that it may name get their own rights back.
-- After it too, in case they have gone to the gates in between.
CREATE OR REPLACE FUNCTION _tidemark.yield_gates() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    replication_role text := current_setting('session_replication_role');
    mentioned oid[] := (SELECT _tidemark.mentioned_tables() FROM _tidemark.migration WHERE step IN (1, 4));
BEGIN
    IF mentioned <> '{}' THEN
        IF (_tidemark.hold_for_keeper()).step IN (1, 4) THEN
            PERFORM set_config('session_replication_role', 'replica', true); -- so that what follows fires no event trigger
            PERFORM _tidemark.open_grants_on(mentioned), set_config('session_replication_role', replication_role, true);
        END IF;
    END IF;
END $$;
