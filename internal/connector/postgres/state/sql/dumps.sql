-- pg_dump reads every table and sequence, so whoever could back the database up has to be able to read this schema's.
-- They are granted to PUBLIC, since a grant to a role would keep that role from being dropped. Some tables hold keys
-- of a closed side's rows. While they may, only the database's owner and the readers can read them.
CREATE OR REPLACE FUNCTION _tidemark.admit_dumps() RETURNS void LANGUAGE plpgsql AS $$
DECLARE statement text;
BEGIN
    IF NOT has_schema_privilege('public', '_tidemark', 'USAGE') THEN
        GRANT USAGE ON SCHEMA _tidemark TO PUBLIC;
    END IF;
    FOR statement IN
        SELECT format(CASE WHEN wanted THEN 'GRANT SELECT ON %s TO %s' ELSE 'REVOKE SELECT ON %s FROM %s' END, c.oid::regclass, name)
        FROM _tidemark.migration m, pg_class c,
        LATERAL (SELECT relname IN ('doubts', 'deletions', 'sequence_marks', 'counters') AND m.step IN (2, 3, 5)) AS holds (keys),
        LATERAL (SELECT 0::oid, 'PUBLIC', NOT keys
                 UNION ALL SELECT r.oid, quote_ident(rolname), keys FROM pg_roles r WHERE rolname = ANY (m.readers || 'pg_database_owner'::text)
        ) AS who (role, name, wanted)
        WHERE c.oid = ANY (ARRAY(SELECT objid FROM pg_depend -- pg_class has no index by schema
                                 WHERE (refclassid, refobjid, classid) = ('pg_namespace'::regclass, '_tidemark'::regnamespace, 'pg_class'::regclass)))
          AND relkind IN ('r', 'p', 'S') AND role <> relowner AND pg_has_role(relowner, 'USAGE')
          AND wanted <> EXISTS (SELECT FROM aclexplode(relacl) WHERE grantee = role AND privilege_type = 'SELECT')
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- Empties the tables that hold keys, which only a side that stands by has a use for.
CREATE OR REPLACE FUNCTION _tidemark.forget_keys() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM _tidemark.doubts;
    DELETE FROM _tidemark.deletions;
    -- A side that opens spends these itself.
    DELETE FROM _tidemark.sequence_marks USING _tidemark.migration WHERE step = 6;
    DELETE FROM _tidemark.counters USING _tidemark.migration WHERE step = 6;
END $$;
-- Earlier formats kept them.
SELECT _tidemark.forget_keys() FROM _tidemark.migration WHERE step IN (1, 4, 6);
