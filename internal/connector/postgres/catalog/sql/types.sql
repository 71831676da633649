-- The types of the columns of the tables $1, and all the types that those are made of.
WITH RECURSIVE types (oid, parts) AS (
    SELECT 0::oid, ARRAY(SELECT DISTINCT atttypid FROM pg_attribute WHERE attrelid = ANY ($1::oid[]) AND attnum > 0)
    UNION
    SELECT t.oid, array_remove(ARRAY[t.typbasetype, t.typelem] || ARRAY(
        SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
        UNION SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)
        ORDER BY 1), 0::oid)
    FROM types JOIN pg_type t ON t.oid = ANY (types.parts)
)
SELECT t.oid, format_type(t.oid, -1), t.typtype::text, t.typbasetype, t.typtypmod, format_type(t.typbasetype, t.typtypmod),
       coalesce((SELECT e.oid FROM pg_type e WHERE e.oid = t.typelem AND e.typarray = t.oid), 0),
       t.typdelim::text, t.typnotnull, types.parts,
       ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
       concat(ARRAY(SELECT (e.oid, e.enumlabel) FROM pg_enum e WHERE e.enumtypid = t.oid ORDER BY e.oid),
              ARRAY(SELECT (attnum, atttypid) FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 ORDER BY attnum)),
       ARRAY(SELECT e.oid FROM pg_enum e WHERE e.enumtypid = t.oid ORDER BY e.oid),
       ARRAY(SELECT e.enumlabel::text FROM pg_enum e WHERE e.enumtypid = t.oid ORDER BY e.oid),
       array_to_string(ARRAY(SELECT e.xmin FROM pg_enum e WHERE e.enumtypid = t.oid ORDER BY e.oid), ' ')
FROM types
JOIN pg_type t USING (oid)
