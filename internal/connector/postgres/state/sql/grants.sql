-- Grants or revokes, with one statement for each grantee. What has been dropped since is left out: its name reads as its number.
CREATE OR REPLACE FUNCTION _tidemark.change_grants(give boolean, grants _tidemark.grants[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE statement text;
BEGIN
    FOR statement IN
        SELECT format(CASE WHEN give THEN 'GRANT %s ON %s %s TO %s %s' ELSE 'REVOKE %s ON %s %s FROM %s' END,
                   (SELECT string_agg(concat(privilege, '(' || quote_ident(a.attname) || ')'), ', ') FROM unnest(privileges) AS privilege),
                   kind, string_agg(name, ', '), CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
                   CASE WHEN grantable THEN 'WITH GRANT OPTION' END)
        FROM (SELECT *, CASE kind WHEN 'TABLE' THEN object::regclass::text ELSE object::regprocedure::text END AS name
              FROM unnest(grants)) AS g
        LEFT JOIN LATERAL (SELECT * FROM pg_attribute WHERE g.attnum <> 0 AND (attrelid, attnum) = (object, g.attnum) LIMIT 1) AS a ON true
        WHERE name <> object::text AND grantee::regrole::text <> grantee::text AND a.attisdropped IS NOT TRUE
        GROUP BY kind, a.attname, grantee, grantable, privileges
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- This user may be working through grants that the fence revokes, so it is lent some of its own until the end.
CREATE OR REPLACE FUNCTION _tidemark.lend(kind text, objects oid[], privileges text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE lent _tidemark.grants[] := ARRAY(
    SELECT (kind, object, 0, quote_ident(current_user)::regrole, false, privileges, true)::_tidemark.grants
    FROM unnest(objects) AS object WHERE cardinality(privileges) > 0);
BEGIN
    PERFORM _tidemark.change_grants(true, lent);
    INSERT INTO _tidemark.grants SELECT * FROM unnest(lent);
END $$;

-- The triggers stop writes too. With both, neither DISABLE TRIGGER nor GRANT ALL is enough to let one through.
CREATE OR REPLACE FUNCTION _tidemark.close_grants(app_users text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    revoked _tidemark.grants[];
    stuck bigint;
BEGIN
    SELECT array_agg((kind, object, attnum, grantee, grantable, privileges, false)::_tidemark.grants), count(obstacle) INTO revoked, stuck
    FROM _tidemark.app_grants(ARRAY(SELECT member FROM _tidemark.members), app_users);
    IF stuck > 0 THEN
        RAISE '% grants let the application in, and this user cannot revoke them: run check', stuck;
    END IF;
    PERFORM _tidemark.change_grants(false, revoked);
    INSERT INTO _tidemark.grants SELECT * FROM unnest(revoked);
    -- A check constraint or an index may call one of the functions during replay.
    PERFORM _tidemark.lend('ROUTINE', array_agg(DISTINCT object), '{EXECUTE}') FROM unnest(revoked)
    WHERE CASE WHEN kind = 'ROUTINE' THEN NOT has_function_privilege(object, 'EXECUTE') END;
END $$;

CREATE OR REPLACE FUNCTION _tidemark.open_grants() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM _tidemark.change_grants(true, ARRAY(SELECT g FROM _tidemark.grants g WHERE NOT lent));
    DELETE FROM _tidemark.grants WHERE NOT lent;
END $$;

-- Puts every privilege back as it was before the migration.
CREATE OR REPLACE FUNCTION _tidemark.restore_privileges() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM _tidemark.open_grants();
    PERFORM _tidemark.change_grants(false, ARRAY(SELECT g FROM _tidemark.grants g));
    DELETE FROM _tidemark.grants;
END $$;
