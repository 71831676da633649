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
        FROM tree JOIN pg_constraint ON conrelid = member AND contype = 'p' AND conparentid = 0 WHERE root = c.oid),
       ARRAY(SELECT a.attname::text FROM pg_attribute a
             JOIN pg_attribute key ON (key.attname, key.atttypid, key.attidentity, key.atthasdef) = (a.attname, a.atttypid, a.attidentity, a.atthasdef)
             JOIN pg_index ON indrelid = key.attrelid AND indisprimary AND key.attnum = ANY (indkey)
             WHERE a.attrelid = c.oid AND (a.atthasdef OR a.attidentity <> '') AND indrelid NOT IN (SELECT member FROM tree WHERE root = c.oid) AND (
                 EXISTS (SELECT FROM pg_attrdef d JOIN pg_depend calls ON (calls.classid, calls.objid) = (d.tableoid, d.oid)
                         JOIN pg_depend owned ON (owned.classid, owned.objid) = (calls.refclassid, calls.refobjid)
                         WHERE (adrelid, adnum) = (c.oid, a.attnum) AND owned.refobjid = indrelid)
                 OR NOT EXISTS (SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND NOT attisdropped EXCEPT SELECT attname FROM pg_attribute WHERE attrelid = c.oid)))
FROM pg_class c WHERE c.oid IN (SELECT root FROM tree)
