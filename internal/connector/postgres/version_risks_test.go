package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestTableWhoseLogLacksPartsOfVersionsIsARisk(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := unprepared(t, d, `
			CREATE FUNCTION secret(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE STRICT AS 'BEGIN RETURN n; END';
			CREATE FUNCTION outer_one(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.secret(n); END';
			CREATE TABLE merged (id int PRIMARY KEY, body text);
			CREATE TABLE small (id text PRIMARY KEY, amount numeric(12, 2), currency char(3), n int, twice int GENERATED ALWAYS AS (n * 2) STORED);
			CREATE TABLE short (id int PRIMARY KEY, name varchar(100));
			CREATE TABLE whole (id int PRIMARY KEY, n int, body text, size int GENERATED ALWAYS AS (n + length(body)) STORED); ALTER TABLE whole REPLICA IDENTITY FULL;
			CREATE TABLE parts (id int PRIMARY KEY, body jsonb) PARTITION BY HASH (id); CREATE TABLE part PARTITION OF parts FOR VALUES WITH (MODULUS 1, REMAINDER 0);
			CREATE TABLE doc (id int PRIMARY KEY, n int, body text, size int GENERATED ALWAYS AS (n + length(body)) STORED, len int GENERATED ALWAYS AS (length(body)) STORED);
			CREATE TABLE card (id int PRIMARY KEY, pan text, len int GENERATED ALWAYS AS (length(pan)) STORED);
			CREATE TABLE job (id int PRIMARY KEY, n int, direct int GENERATED ALWAYS AS (secret(n)) STORED, nested int GENERATED ALWAYS AS (outer_one(n)) STORED);
			INSERT INTO job VALUES (1, 1)`)
		f.admin("ALTER FUNCTION secret OWNER TO " + pgtest.Admin + "; REVOKE EXECUTE ON FUNCTION secret FROM PUBLIC")
		for _, table := range f.config.Tables {
			table.EveryVersion = table.Name != "merged"
		}
		f.table("card").Columns[1].Excluded = true
		f.side = f.open()
		if d.server == oldest {
			f.wantRisks("card.len.versions", "doc.large_values", "doc.size.versions", "job.direct.versions", "job.nested.versions", "parts.large_values")
		} else { // its log has the stored columns
			f.wantRisks("doc.large_values", "parts.large_values")
		}
	})
}
