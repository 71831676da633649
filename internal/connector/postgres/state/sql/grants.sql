-- Grants or revokes, with one statement for each grantee. What has been dropped since is left out: its name reads as its number.
CREATE OR REPLACE FUNCTION _tidemark.change_grants(give boolean, grants _tidemark.grants[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE statement text;
BEGIN
    FOR statement IN
        SELECT format(CASE WHEN give THEN 'GRANT %s ON %s %s TO %s %s' ELSE 'REVOKE %s ON %s %s FROM %s' END,
                   (SELECT string_agg(concat(privilege, '(' || quote_ident(a.attname) || ')'), ', ') FROM unnest(privileges) AS privilege),
                   kind, string_agg(name, ', '), CASE grantee::oid WHEN 0 THEN 'PUBLIC' ELSE grantee::text END,
                   CASE WHEN grantable THEN 'WITH GRANT OPTION' END)
        FROM (SELECT kind, object, attnum, grantable, privileges,
                     coalesce(grantee, (SELECT to_regrole(quote_ident(own_user)) FROM _tidemark.migration)) AS grantee,
                     CASE kind WHEN 'TABLE' THEN object::text ELSE object::oid::regprocedure::text END AS name
              FROM unnest(grants)) AS g
        LEFT JOIN LATERAL (SELECT * FROM pg_attribute WHERE g.attnum <> 0 AND (attrelid, attnum) = (object, g.attnum) LIMIT 1) AS a ON true
        WHERE name <> object::oid::text AND grantee::text <> grantee::oid::text AND (g.attnum = 0 OR NOT a.attisdropped)
        GROUP BY kind, a.attname, grantee, grantable, privileges
    LOOP
        EXECUTE statement;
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

-- This user may be working through grants that the fence revokes, so it is lent some of its own until the end.
CREATE OR REPLACE FUNCTION _tidemark.lend(kind text, objects oid[], privileges text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE lent _tidemark.grants[] := ARRAY(
    SELECT (kind, object, 0, quote_ident(nullif(current_user::text, own_user))::regrole, false, privileges, true, false, null, null, null)::_tidemark.grants
    FROM _tidemark.migration, unnest(objects) AS object WHERE cardinality(privileges) > 0);
BEGIN
    PERFORM _tidemark.change_grants(true, lent);
    INSERT INTO _tidemark.grants SELECT * FROM unnest(lent);
END $$;

-- A revoked grant leaves a placeholder: the same right on the system column tableoid, which opens nothing.
-- A REVOKE on the table takes that too. So what an administrator revokes from a closed side is not granted again.
CREATE OR REPLACE FUNCTION _tidemark.placeholders(grants _tidemark.grants[]) RETURNS _tidemark.grants[] LANGUAGE sql STABLE
RETURN ARRAY(
    SELECT DISTINCT (kind, object, -6, grantee, false, array_remove(privileges, 'TRUNCATE'), false, false, null, null, null)::_tidemark.grants
    FROM unnest(grants) WHERE placeheld AND privileges <> '{TRUNCATE}');

-- Readers are lent what they could read through a grant that goes.
CREATE OR REPLACE FUNCTION _tidemark.close_grants(readers text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    revoked _tidemark.grants[];
    loans _tidemark.grants[];
    stuck bigint;
BEGIN
    SELECT array_agg(('TABLE', object, attnum, grantee, grantable, privileges, false, true, null, null, null)::_tidemark.grants), count(passed_on_by) INTO revoked, stuck
    FROM _tidemark.fenced_grants(ARRAY(SELECT member FROM _tidemark.members), readers);
    IF stuck > 0 THEN
        RAISE '% grants on the tables were not made by their owner, and this user cannot revoke them: run check', stuck;
    END IF;
    PERFORM _tidemark.change_grants(false, revoked);
    PERFORM _tidemark.change_grants(true, _tidemark.placeholders(revoked));
    loans := ARRAY(
        SELECT DISTINCT (kind, object, attnum, r.oid, false, '{SELECT}', true, false, null, null, null)::_tidemark.grants FROM pg_roles r, unnest(revoked)
        WHERE r.rolname = ANY (readers) AND 'SELECT' = ANY (privileges) AND (grantee::oid = 0 OR pg_has_role(r.oid, grantee, 'MEMBER'))
          AND NOT CASE attnum WHEN 0 THEN has_table_privilege(r.oid, object, 'SELECT') ELSE has_column_privilege(r.oid, object, attnum, 'SELECT') END);
    PERFORM _tidemark.change_grants(true, loans);
    INSERT INTO _tidemark.grants SELECT * FROM unnest(revoked || loans);
    PERFORM _tidemark.follow_columns();
END $$;

CREATE OR REPLACE FUNCTION _tidemark.open_grants_on(objects oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    readers oid[] := ARRAY(SELECT r.oid FROM _tidemark.migration m JOIN pg_roles r ON rolname = ANY (m.readers));
    revoked _tidemark.grants[];
    due _tidemark.grants[];
BEGIN
    PERFORM _tidemark.follow_columns();
    revoked := ARRAY(SELECT g FROM _tidemark.grants g WHERE NOT lent AND object = ANY (objects));
    due := ARRAY(
        SELECT (kind, object, attnum, grantee, grantable, held, false, false, null, null, null)::_tidemark.grants
        FROM unnest(revoked) AS g, LATERAL (SELECT ARRAY(
            SELECT privilege FROM unnest(privileges) AS privilege
            WHERE NOT placeheld OR privilege = 'TRUNCATE' OR privilege IN (
                SELECT p.privilege_type FROM pg_attribute a, aclexplode(attacl) AS p WHERE (a.attrelid, a.attnum, p.grantee) = (g.object, -6, g.grantee))
        ) OFFSET 0) AS still (held) WHERE held <> '{}');
    PERFORM _tidemark.change_grants(false, _tidemark.placeholders(revoked) || ARRAY(
        SELECT g FROM _tidemark.grants g WHERE lent AND grantee = ANY (readers) AND object = ANY (objects)));
    PERFORM _tidemark.change_grants(true, due);
    DELETE FROM _tidemark.grants WHERE (NOT lent OR grantee = ANY (readers)) AND object = ANY (objects);
END $$;

CREATE OR REPLACE FUNCTION _tidemark.open_grants() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM _tidemark.open_grants_on(ARRAY(SELECT DISTINCT object::oid FROM _tidemark.grants));
END $$;

-- The placeholders that stand for no grant on record, as when a closed table is restored from a dump of it alone.
CREATE OR REPLACE VIEW _tidemark.forgotten_grants AS
SELECT DISTINCT member::regclass, CASE p.grantee WHEN 0 THEN 'PUBLIC' ELSE p.grantee::regrole::text END AS grantee
FROM _tidemark.members JOIN pg_attribute a ON (a.attrelid, a.attnum) = (member, -6), aclexplode(a.attacl) AS p
WHERE NOT EXISTS (SELECT FROM _tidemark.grants g WHERE (g.object, g.grantee) = (member, p.grantee) AND NOT g.lent);

-- Puts every privilege back as it was before the migration.
CREATE OR REPLACE FUNCTION _tidemark.restore_privileges() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM _tidemark.restore_row_security();
    PERFORM _tidemark.open_grants();
    PERFORM _tidemark.change_grants(false, ARRAY(SELECT g FROM _tidemark.grants g));
    DELETE FROM _tidemark.grants;
END $$;
