package realdb

import "testing"

func TestTableLeavesOnlyWithTheOneThatItsTriggerWrites(t *testing.T) {
	m := prepare(t, setup{schema: acct + `CREATE TABLE job (id int PRIMARY KEY); CREATE TABLE audit (id int PRIMARY KEY);
		CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NEW; END';
		CREATE TRIGGER note AFTER INSERT ON job FOR EACH ROW EXECUTE FUNCTION note()`})
	m.startFromInit()
	m.cutover()
	m.cli.Ready()
	m.cli.Refused("take both tables out", "leave", "job")
	m.cli.Must("leave", "job", "audit")
	m.sql("INSERT INTO job VALUES (1)")
}
