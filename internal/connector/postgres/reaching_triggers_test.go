package postgres_test

import (
	"strconv"
	"strings"
	"testing"
)

func TestTriggerOfATableThatStaysIsARiskIfItUsesAMigratedOne(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := unprepared(t, d, acct+pay)
		f.exec(`CREATE TABLE job (id int, acct int); CREATE SCHEMA other CREATE TABLE acct (id int);
			CREATE FUNCTION total() RETURNS numeric LANGUAGE sql RETURN (SELECT sum(bal) FROM acct);
			CREATE FUNCTION "Joined"() RETURNS bigint LANGUAGE sql RETURN (SELECT count(*) FROM acct a JOIN job USING (id))`)
		for body, uses := range map[string]bool{
			"INSERT INTO acct (id) VALUES (NEW.id);": true, `UPDATE ONLY public."acct" SET bal = 1;`: true, "PERFORM total();": true,
			"EXECUTE 'DELETE FROM pay_a';": true, "NEW.acct := 1; /* update acct */ -- from acct\n": false,
			"PERFORM FROM job j, job AS k, acct a;": true, "DELETE FROM job j USING acct;": true, `PERFORM "Joined"();`: true,
			"TRUNCATE TABLE acct;": true, "PERFORM (TABLE acct);": true, "PERFORM FROM (SELECT id, acct FROM job) AS j;": false,
			"PERFORM id, acct FROM job JOIN job k USING (acct) ORDER BY id, acct;": false,
			"RAISE NOTICE 'do not update acct';":                                   false, "INSERT INTO other.acct VALUES (1);": false,
		} {
			t.Log(body)
			f.exec("CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN " + body + ` RETURN NEW; END$$;
				CREATE OR REPLACE TRIGGER note BEFORE INSERT ON job FOR EACH ROW EXECUTE FUNCTION note()`)
			f.wantRisks(map[bool][]string{true: {"job.note.crossing"}}[uses]...)
		}
		f.exec("DROP TRIGGER note ON job; CREATE RULE credit AS ON UPDATE TO job DO ALSO UPDATE acct SET bal = 1")
		f.wantRisks("job.credit.crossing")
	})
}

func TestEveryPartOfATableThatStaysIsARiskIfItUsesAMigratedOne(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := unprepared(t, d, acct+`CREATE TABLE "Café list" (id int PRIMARY KEY)`)
		f.exec(`CREATE VIEW rich AS SELECT id FROM acct; CREATE VIEW richest AS TABLE rich; CREATE MATERIALIZED VIEW copied AS TABLE acct;
			CREATE FUNCTION known(n int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN n IN (SELECT id FROM richest); END';
			CREATE FUNCTION listed() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM "Café list"';
			CREATE FUNCTION harmless(n int) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT n > 0';
			CREATE OPERATOR ?? (RIGHTARG = int, FUNCTION = known);
			CREATE DOMAIN account AS int CHECK (known(VALUE)); CREATE TYPE pair AS (one account); CREATE DOMAIN counted AS bigint DEFAULT listed()`)
		const secured = "(id int); ALTER TABLE job ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON job "
		for definition, part := range map[string]string{
			secured + "USING (id IN (SELECT id FROM acct))":                    "own",
			secured + "WITH CHECK (id IN (TABLE richest))":                     "own",
			secured + "USING (known(id))":                                      "own",
			secured + "USING (harmless(id) AND id IN (SELECT id FROM copied))": "",
			"(id int); CREATE POLICY unused ON job USING (known(id))":          "",
			"(id bigint DEFAULT listed())":                                     "id",
			"(id int, ok boolean GENERATED ALWAYS AS (known(id)) STORED)":      "ok",
			"(id int CONSTRAINT sound CHECK (?? id))":                          "sound",
			"(id int); CREATE INDEX part ON job (id) WHERE known(id)":          "part",
			"(id account)": "id", "(ids pair[])": "ids", "(id counted)": "id",
			"(id int) PARTITION BY LIST (known(id))":                                                                                                     "partitioning",
			"(id bigint DEFAULT listed()) PARTITION BY LIST (id); CREATE TABLE job_a PARTITION OF job DEFAULT":                                           "id",
			"(id serial CHECK (harmless(id)), whole acct, name regclass DEFAULT 'acct')":                                                                 "",
			"(id int); CREATE TRIGGER same BEFORE UPDATE ON job FOR EACH ROW WHEN (known(NEW.id)) EXECUTE FUNCTION suppress_redundant_updates_trigger()": "same",
		} {
			t.Log(definition)
			f.exec("DROP TABLE IF EXISTS job; CREATE TABLE job " + definition)
			f.wantRisks(map[bool][]string{true: {"job." + part + ".crossing"}}[part != ""]...)
		}
	})
}

func TestSearchOfOthersTriggersReadsEachFunctionAFewTimes(t *testing.T) {
	t.Parallel()
	const tenants = 400
	f := unprepared(t, sharedDatabase(t), acct)
	f.exec(strings.ReplaceAll(`DO $do$BEGIN FOR i IN 1..TENANTS LOOP EXECUTE format('CREATE SCHEMA t%s; CREATE TABLE t%1$s.doc (at timestamptz);
		CREATE FUNCTION t%1$s.touch() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.at := now(); RETURN NEW; END$$;
		CREATE TRIGGER touch BEFORE UPDATE ON t%1$s.doc FOR EACH ROW EXECUTE FUNCTION t%1$s.touch()', i); END LOOP; END$do$`, "TENANTS", strconv.Itoa(tenants)))
	// A session reports what it has read as it ends.
	functionsRead := func() int {
		f.side.Close()
		f.await("NOT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid())")
		read, err := strconv.Atoi(f.text("SELECT (seq_tup_read + idx_tup_fetch) / (SELECT count(*) FROM pg_proc) FROM pg_stat_sys_tables WHERE relname = 'pg_proc'"))
		f.ok(err)
		return read
	}
	before := functionsRead()
	f.side = f.open()
	f.wantRisks()
	times := functionsRead() - before
	f.require(times < tenants/8, "each function was read %d times", times)
}
