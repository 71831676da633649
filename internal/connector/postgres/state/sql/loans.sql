-- What the readers could read through the grants that are withheld. A fenced user would have the use of a loan to a role that it shares.
CREATE OR REPLACE FUNCTION _tidemark.loans_due(readers text[]) RETURNS _tidemark.grants[] LANGUAGE plpgsql SET jit = off AS $$
DECLARE
    reader oid;
    roles oid[];
    due _tidemark.grants[];
BEGIN
    FOR reader IN SELECT oid FROM pg_roles WHERE rolname = ANY (readers) EXCEPT SELECT s.reader FROM _tidemark.shared_readers(readers) s LOOP
        roles := 0::oid || ARRAY(
            WITH taken AS MATERIALIZED (
                SELECT oid FROM pg_roles WHERE pg_has_role(reader, oid, CASE WHEN current_setting('server_version_num')::int >= 160000 THEN 'SET' ELSE 'MEMBER' END))
            SELECT DISTINCT r.oid FROM taken JOIN pg_roles r ON pg_has_role(taken.oid, r.oid, 'USAGE'));
        IF pg_get_userbyid(reader) = (SELECT rows_user FROM _tidemark.migration) THEN -- it also replays
            due := due || ARRAY(SELECT _tidemark.grant_of(t, 0, reader, false, '{INSERT, SELECT}', true) FROM unnest(_tidemark.closed_tables()) AS t);
            CONTINUE;
        END IF;
        due := due || ARRAY(
            SELECT DISTINCT _tidemark.grant_of(object, attnum, reader, false, '{SELECT}', true)
            FROM unnest(_tidemark.withheld(ARRAY(SELECT DISTINCT object::oid FROM _tidemark.grants WHERE NOT lent AND grantee::oid = ANY (roles))))
            WHERE 'SELECT' = ANY (privileges) AND grantee::oid = ANY (roles));
    END LOOP;
    RETURN due;
END $$;

-- A REVOKE on a table also takes the rights that the reader has of its own on columns, so those are given again.
CREATE OR REPLACE FUNCTION _tidemark.recall(loans _tidemark.grants[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE own _tidemark.grants[] := ARRAY(
    SELECT _tidemark.grant_of(object, a.attnum, l.grantee, is_grantable, '{SELECT}', true)
    FROM unnest(loans) l JOIN pg_attribute a ON attrelid = object AND attacl IS NOT NULL, aclexplode(attacl) AS p
    WHERE l.attnum = 0 AND (p.grantee, privilege_type) = (l.grantee, 'SELECT')
    EXCEPT SELECT _tidemark.grant_of(object, attnum, grantee, false, '{SELECT}', true) FROM unnest(loans));
BEGIN
    PERFORM _tidemark.change_grants(false, loans), _tidemark.change_grants(true, own);
    DELETE FROM _tidemark.grants WHERE lent AND ((object::oid, attnum, grantee::oid) IN (SELECT object::oid, attnum, grantee::oid FROM unnest(loans))) IS TRUE;
END $$;

-- Lends each reader what it is due and lacks, and recalls what it is no longer due.
-- Nothing is due on a retired side, where nobody would see a reader lose its roles.
CREATE OR REPLACE FUNCTION _tidemark.settle_loans(readers text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE loans _tidemark.grants[] := (SELECT _tidemark.loans_due(settle_loans.readers) FROM _tidemark.migration WHERE step <> 6);
BEGIN
    PERFORM _tidemark.recall(ARRAY(
        SELECT g FROM _tidemark.grants g JOIN pg_roles r ON r.oid = grantee WHERE lent AND rolname = ANY (readers) AND rolname <> current_user
        AND CASE WHEN (object::oid, attnum, r.oid) NOT IN (SELECT object::oid, attnum, grantee::oid FROM unnest(loans)) THEN _tidemark.right_lacked(object) IS NULL END));
    loans := ARRAY(
        SELECT l FROM unnest(loans) l
        WHERE NOT CASE attnum WHEN 0 THEN has_table_privilege(grantee, object, privileges[1]) ELSE has_column_privilege(grantee, object, attnum, 'SELECT') END
          AND _tidemark.right_lacked(object) IS NULL);
    PERFORM _tidemark.change_grants(true, loans);
    INSERT INTO _tidemark.grants SELECT * FROM unnest(loans)
    WHERE (object::oid, attnum, grantee::oid) NOT IN (SELECT object::oid, attnum, grantee::oid FROM _tidemark.grants WHERE lent AND grantee IS NOT NULL);
END $$;
