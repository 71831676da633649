package postgres_test

import "testing"

func TestRightThatTheApplicationHasOnSomeColumnsIsARisk(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := unprepared(t, d, "CREATE TABLE card (id int PRIMARY KEY, name text, pan text, digits int GENERATED ALWAYS AS (length(pan)) STORED)")
		clerk, group := f.user("clerk", ""), f.user("team", "")
		f.admin("GRANT " + group + " TO " + clerk + "; GRANT SELECT (id) ON card TO " + f.user("analyst", ""))
		f.config.AppUsers = append(f.config.AppUsers, clerk)
		f.side = f.open()
		wantRisk := func(grant string, risky bool) {
			t.Helper()
			t.Log(grant)
			f.admin("REVOKE ALL ON card FROM PUBLIC, " + clerk + ", " + group + "; GRANT " + grant)
			f.wantRisks(map[bool][]string{true: {"card.column_grants"}}[risky]...)
		}
		wantRisk("SELECT (id, name, digits) ON card TO "+clerk, true)
		wantRisk("SELECT, UPDATE (name) ON card TO "+group, true)
		wantRisk("INSERT (id, name) ON card TO PUBLIC", true)
		wantRisk("SELECT ON card TO "+clerk, false)
		wantRisk("SELECT (id), SELECT, INSERT (id, name, pan), UPDATE (name, pan) ON card TO "+clerk, false)
		f.table("card").Columns[2].Excluded = true
		f.side = f.open()
		wantRisk("SELECT (id, name, digits) ON card TO "+clerk, false)
	})
}
