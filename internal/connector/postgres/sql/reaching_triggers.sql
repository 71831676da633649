-- The triggers and rules of tables that stay, whose functions, or ones that those call, have a statement on one of the tables $1.
-- A function's text is all that shows this. Its comments do not count, nor its strings unless it executes some.
WITH RECURSIVE triggers AS MATERIALIZED (
    SELECT nspname, relname, tgname, tgfoid, CASE WHEN is_rule THEN lower(pg_get_ruledef(tgfoid)) END AS rule FROM (
        SELECT tgrelid, tgname, tgfoid, false AS is_rule FROM pg_trigger WHERE NOT tgisinternal AND tgenabled IN ('O', 'A') AND NOT tgname ^@ 'tidemark_fence'
        UNION ALL SELECT ev_class, rulename, oid, true FROM pg_rewrite WHERE ev_type <> '1' AND ev_enabled IN ('O', 'A')) AS fired
    JOIN pg_class c ON c.oid = coalesce(pg_partition_root(tgrelid), tgrelid) JOIN pg_namespace n ON n.oid = relnamespace
    WHERE NOT nspname ^@ '_tidemark' AND relpersistence <> 't' AND relkind IN ('r', 'p') AND c.oid <> ALL ($1::oid[]) AND c.oid NOT IN (%s)
), code (entry, text) AS (
    SELECT DISTINCT tgfoid, rule COLLATE "C" FROM triggers
    UNION
    SELECT entry, regexp_replace(body, CASE WHEN body ~ '[[:<:]]execute[[:>:]]' THEN '' ELSE $$'[^']*'|$$ END || '--[^' || chr(10) || ']*|/[*]([^*]|[*]+[^*/])*[*]+/', ' ', 'g')
    FROM code, LATERAL (
        SELECT oid, prosrc FROM pg_proc WHERE text IS NULL AND oid = entry
        UNION SELECT oid, prosrc FROM pg_proc
        WHERE lower(proname) = ANY (ARRAY(SELECT called[1] FROM regexp_matches(text, '([[:alnum:]_]+)"?[[:space:]]*[(]', 'g') AS called))
          AND pronamespace <> 'pg_catalog'::regnamespace AND NOT pronamespace::regnamespace::text ^@ '_tidemark') AS p,
    lower(coalesce(pg_get_function_sqlbody(p.oid), prosrc) COLLATE "C") AS body
)
SELECT DISTINCT t.nspname::text, t.relname::text, tgname::text, c.oid::regclass::text
FROM triggers t JOIN code ON entry = tgfoid,
     regexp_matches(regexp_replace(replace(text, '"', ''), '([[:space:]]|[[:<:]](only|as)[[:>:]])+', ' ', 'g'),
         '[[:<:]](?:(?:insert|merge) into|update|from|join|truncate)[ (]+(?!select )((?:[[:alnum:]_.]+(?: [[:alnum:]_]+)?(?: ?, ?| using ))*[[:alnum:]_.]+)', 'g') AS list,
     regexp_matches(list[1], '(?:^|, ?| using )(?:([[:alnum:]_]+)[.])?([[:alnum:]_]+)', 'g') AS used
JOIN pg_class c ON lower(c.relname) = used[2] AND coalesce(pg_partition_root(c.oid), c.oid) = ANY ($1) JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE lower(n.nspname) = used[1] OR used[1] IS NULL AND (n.nspname = t.nspname OR NOT EXISTS (
    SELECT FROM pg_class near JOIN pg_namespace home ON home.oid = near.relnamespace WHERE (near.relname, home.nspname) = (c.relname, t.nspname)))
ORDER BY 1, 2, 3, 4
