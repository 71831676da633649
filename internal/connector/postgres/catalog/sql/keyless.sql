-- What bears on giving a key to those of the tables $1 that have no primary key.
WITH RECURSIVE tree (root, member) AS (
    SELECT root, root FROM unnest($1::oid[]) AS root WHERE NOT EXISTS (SELECT FROM pg_index WHERE indrelid = root AND indisprimary)
    UNION ALL
    SELECT tree.root, i.inhrelid FROM tree JOIN pg_inherits i ON i.inhparent = tree.member
)
SELECT c.oid,
       coalesce((SELECT min(extname::text) FROM pg_extension WHERE extnamespace = c.relnamespace AND (
           extname = 'pg_partman' AND c.relname ^@ 'template_' OR extconfig IS NOT NULL AND extnamespace::regnamespace::text <> 'public')), ''),
       coalesce((SELECT min(pubname::text) FROM pg_publication p WHERE NOT pubname ^@ 'tidemark' AND (puballtables
           OR p.oid IN (SELECT prpubid FROM pg_publication_rel JOIN tree ON prrelid = member WHERE root = c.oid)
           OR p.oid IN (SELECT pnpubid FROM pg_publication_namespace WHERE pnnspid = c.relnamespace))), ''),
       c.reloftype <> 0, EXISTS (SELECT FROM pg_extension WHERE extname = 'pg_partman'),
       (SELECT jsonb_agg(jsonb_build_object('Partition', member::regclass::text, 'Name', conname, 'Columns', ARRAY(
                   SELECT attname FROM unnest(conkey) WITH ORDINALITY AS k (number, place) JOIN pg_attribute ON (attrelid, attnum) = (member, number) ORDER BY place)) ORDER BY member)
        FROM tree JOIN pg_constraint ON conrelid = member AND contype = 'p' AND conparentid = 0 WHERE root = c.oid)
FROM pg_class c WHERE c.oid IN (SELECT root FROM tree)
