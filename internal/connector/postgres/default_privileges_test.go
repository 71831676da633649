package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestDefaultPrivilegesOpenNothingOfTheState(t *testing.T) {
	t.Parallel()
	for name, install := range map[string]func(*fixture){
		"new":      (*fixture).prepare,
		"upgraded": func(f *fixture) { f.installOld("format5"); f.side = f.open() },
	} {
		t.Run(name, func(t *testing.T) {
			f := unprepared(t, sharedDatabase(t), acct)
			analyst := f.user("analyst", "")
			for _, kind := range []string{"TABLES", "SEQUENCES", "SCHEMAS"} {
				f.session(pgtest.Migrator).do("ALTER DEFAULT PRIVILEGES GRANT ALL ON " + kind + " TO PUBLIC, " + analyst)
			}
			install(f)
			user := f.session(analyst).do("TABLE _tidemark.doubts") // as a dump does
			for _, sql := range []string{
				"DELETE FROM _tidemark.doubts", "UPDATE _tidemark.migration SET step = 4", "TRUNCATE _tidemark.grants", "DELETE FROM _tidemark.lost_partitions",
				"SELECT setval('_tidemark.bookmark', 1)", "CREATE TABLE _tidemark.mine ()",
			} {
				user.refused(denied, sql)
			}
			f.prepare()
			f.cutOver()
			for _, keys := range []string{"doubts", "deletions", "sequence_marks", "counters", "marks_by_sequence"} {
				user.refused(denied, "TABLE _tidemark."+keys)
			}
		})
	}
}
