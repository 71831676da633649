package postgres_test

import "testing"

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
