-- pg_dump reads every table and sequence, so whoever could back the database up has to be able to read this schema's.
-- They are granted to PUBLIC, since a grant to a role would keep that role from being dropped. Some tables hold keys
-- of a closed side's rows. While they may, only the database's owner and the readers can read them, and only if they have a right to every row.
CREATE OR REPLACE FUNCTION _tidemark.admit_dumps() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    statement text;
    own oid[] := ARRAY( -- pg_class has no index by schema
        SELECT objid FROM pg_depend WHERE (refclassid, refobjid, classid) = ('pg_namespace'::regclass, '_tidemark'::regnamespace, 'pg_class'::regclass));
    -- A side that was opened without its target keeps its spool until what that has left behind is on record.
    spooled boolean := EXISTS (SELECT FROM _tidemark.spool_heads);
    entitled oid[] := ARRAY(
        SELECT r.oid FROM _tidemark.migration m JOIN pg_roles r ON rolname = ANY (m.readers || 'pg_database_owner'::text)
        JOIN pg_roles u ON u.oid = CASE r.rolname WHEN 'pg_database_owner' THEN (SELECT datdba FROM pg_database WHERE datname = current_database()) ELSE r.oid END
        WHERE (m.step IN (2, 3, 5) OR spooled) AND NOT EXISTS (
            SELECT FROM _tidemark.tables JOIN pg_class c ON c.oid = root
            WHERE NOT released AND NOT pg_has_role(u.oid, relowner, 'USAGE')
              AND (relrowsecurity AND NOT u.rolbypassrls OR NOT has_table_privilege(u.oid, c.oid, 'SELECT'))));
BEGIN
    IF NOT has_schema_privilege('public', '_tidemark', 'USAGE') THEN
        GRANT USAGE ON SCHEMA _tidemark TO PUBLIC;
    END IF;
    -- Default privileges give others rights to whatever this user makes.
    FOR statement IN
        SELECT DISTINCT format('REVOKE %s ON %s FROM %s CASCADE', privilege_type, object, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM (SELECT oid::regclass::text, relowner, relacl, relkind <> 'v' FROM pg_class WHERE oid = ANY (own)
              UNION ALL SELECT 'SCHEMA _tidemark', nspowner, nspacl, true FROM pg_namespace WHERE nspname = '_tidemark'
        ) AS lists (object, owner, acl, dumped), aclexplode(acl), _tidemark.migration m
        WHERE grantee <> owner AND pg_get_userbyid(grantee) IS DISTINCT FROM m.rows_user AND pg_has_role(owner, 'USAGE') AND NOT (
            dumped AND NOT is_grantable AND privilege_type = CASE WHEN object ^@ 'SCHEMA' THEN 'USAGE' ELSE 'SELECT' END
            AND (grantee = 0 OR pg_get_userbyid(grantee) = ANY (m.readers || 'pg_database_owner'::text)))
    LOOP
        EXECUTE statement;
    END LOOP;
    FOR statement IN
        SELECT format(CASE WHEN wanted THEN 'GRANT SELECT ON %s TO %s' ELSE 'REVOKE SELECT ON %s FROM %s' END, c.oid::regclass, name)
        FROM _tidemark.migration m, pg_class c,
        LATERAL (SELECT relname IN ('doubts', 'deletions', 'sequence_marks', 'counters', 'parcels') AND m.step IN (2, 3, 5)
                        OR relname = 'parcels' AND spooled) AS holds (keys),
        LATERAL (SELECT 0::oid, 'PUBLIC', NOT keys
                 UNION ALL SELECT r.oid, quote_ident(rolname), keys AND r.oid = ANY (entitled) FROM pg_roles r WHERE rolname = ANY (m.readers || 'pg_database_owner'::text)
        ) AS who (role, name, wanted)
        WHERE c.oid = ANY (own) AND relkind IN ('r', 'p', 'S') AND role <> relowner AND name IS DISTINCT FROM quote_ident(m.rows_user) AND pg_has_role(relowner, 'USAGE')
          AND wanted <> EXISTS (SELECT FROM aclexplode(relacl) WHERE grantee = role AND privilege_type = 'SELECT')
    LOOP
        EXECUTE statement;
    END LOOP;
    FOR statement IN -- what replay writes beside the rows, in the same transaction
        SELECT format('GRANT SELECT, INSERT, UPDATE ON _tidemark.%I TO %I', t, rows_user)
        FROM _tidemark.migration, unnest('{cursors, doubts, deletions, sequence_marks, misses}'::text[]) AS t
        WHERE NOT has_table_privilege(rows_user, '_tidemark.' || t, 'UPDATE')
        UNION ALL
        SELECT format('GRANT SELECT ON _tidemark.counters TO %I', rows_user) FROM _tidemark.migration WHERE rows_user IS NOT NULL
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- A member of pg_write_all_data needs no grant. Tidemark's own sessions are in the replica role, and do not fire this.
CREATE OR REPLACE FUNCTION _tidemark.refuse_strangers() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = TG_RELID) THEN
        RAISE 'permission denied for table %', TG_TABLE_NAME USING ERRCODE = 'insufficient_privilege';
    END IF;
    RETURN NULL;
END $$;
DO $$
DECLARE t regclass;
BEGIN
    FOR t IN SELECT oid FROM pg_class WHERE relnamespace = '_tidemark'::regnamespace AND relkind = 'r' AND pg_has_role(relowner, 'USAGE') LOOP
        EXECUTE format('CREATE OR REPLACE TRIGGER tidemark_fence_state BEFORE INSERT OR UPDATE OR DELETE ON %s EXECUTE FUNCTION _tidemark.refuse_strangers()', t);
    END LOOP;
END $$;

-- A table's statistics outlast its rows, and pg_stats shows them to whoever may read it later. So the keys get none.
-- Giving a column its own type again drops those that an earlier format had gathered.
ALTER TABLE _tidemark.doubts ALTER vals TYPE text[], ALTER vals SET STATISTICS 0;
ALTER TABLE _tidemark.deletions ALTER key TYPE bytea, ALTER key SET STATISTICS 0;
ALTER TABLE _tidemark.sequence_marks ALTER low SET STATISTICS 0, ALTER high SET STATISTICS 0;
ALTER TABLE _tidemark.counters ALTER samples SET STATISTICS 0, ALTER given SET STATISTICS 0;

-- Empties the tables that hold keys, which only a side that stands by has a use for.
CREATE OR REPLACE FUNCTION _tidemark.forget_keys() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM _tidemark.doubts;
    DELETE FROM _tidemark.deletions;
    PERFORM _tidemark.drop_spool(epoch) FROM _tidemark.spool, _tidemark.migration WHERE closed_by <> attempt OR step = 6;
    -- A side that opens spends these itself.
    DELETE FROM _tidemark.sequence_marks USING _tidemark.migration WHERE step = 6;
    DELETE FROM _tidemark.counters USING _tidemark.migration WHERE step = 6;
END $$;
-- Earlier formats kept them.
SELECT _tidemark.forget_keys() FROM _tidemark.migration WHERE step IN (1, 4, 6);
