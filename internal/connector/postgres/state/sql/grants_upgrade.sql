-- Brings the record of grants up from the formats before 6, whose rows name no owner.
DO $$
DECLARE mistaken _tidemark.grants[];
BEGIN
    IF NOT EXISTS (SELECT FROM _tidemark.grants JOIN pg_class c ON c.oid = object WHERE NOT lent AND owner IS NULL) THEN
        RETURN;
    END IF;
    -- They could take a reader's loan for a grant, and revoke and lend it again at every look. If it was lent more often than revoked, the loan came first.
    mistaken := ARRAY(
        SELECT _tidemark.grant_of(object, attnum, grantee, false, '{SELECT}', false) FROM _tidemark.grants WHERE 'SELECT' = ANY (privileges)
        GROUP BY object, attnum, grantee HAVING count(*) FILTER (WHERE NOT lent) BETWEEN 1 AND count(*) FILTER (WHERE lent) - 1);
    WITH pile AS (DELETE FROM _tidemark.grants RETURNING *)
    INSERT INTO _tidemark.grants SELECT DISTINCT * FROM pile
    WHERE lent OR privileges <> '{SELECT}' OR (object::oid, attnum, grantee::oid) NOT IN (SELECT object::oid, attnum, grantee::oid FROM unnest(mistaken));
    PERFORM _tidemark.change_grants(false, _tidemark.placeholders(ARRAY(
        SELECT g FROM unnest(mistaken) g WHERE _tidemark.right_lacked(object) IS NULL
        AND (object::oid, grantee::oid) NOT IN (SELECT object::oid, grantee::oid FROM _tidemark.grants WHERE NOT lent AND 'SELECT' = ANY (privileges)))));

    -- Their placeholders had no grant option.
    PERFORM _tidemark.change_grants(true, ARRAY(
        SELECT _tidemark.grant_of(object, -6, g.grantee, true, ARRAY[privilege_type], false)
        FROM _tidemark.grants g JOIN pg_attribute a ON (attrelid, a.attnum) = (object, -6), aclexplode(attacl) AS p
        WHERE grantable AND p.grantee = g.grantee AND privilege_type = ANY (privileges) AND _tidemark.right_lacked(object) IS NULL));

    -- Only an owner has TRUNCATE revoked, so a grantee of that has been the owner, and has passed its rights on to the present one.
    UPDATE _tidemark.grants SET owner = CASE
        WHEN (object::oid, grantee::oid) IN (SELECT object::oid, grantee::oid FROM _tidemark.grants WHERE placeheld AND 'TRUNCATE' = ANY (privileges))
        THEN grantee::oid ELSE relowner END
    FROM pg_class c WHERE c.oid = object AND NOT lent;
END $$;
