package realdb

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestCopyIsNotTakenForAnEarlierWavesTargetThatIsDown(t *testing.T) {
	m := migrate(t, setup{schema: twoWaves, file: "tables: [customers]"})
	m.cutover()
	m.cli.Must("finish")
	copied := mongotest.New(t, mongotest.Options{}).Database(t)
	m.ok(m.connect(copied.AdminURL).CreateCollection(t.Context(), "customers"))
	m.mongo.Sets[0].Members[0].Kill()
	m.targetURL, m.fileLines = copied.MigratorURL, "tables: [acct]\naccept_lost: [shared_database]"
	m.cli.Refused("may be a copy", "start", "-f", m.file())
	m.fileLines = "tables: [acct]\naccept_lost: [earlier_target]"
	m.cli.Must("check", "-f", m.file())
	m.ok(m.mongo.Sets[0].Members[0].Start(t.Context()))
	m.awaitReply(fromTarget, getCustomer)
}

func TestCopyIsNotTakenForAnAbortedMigrationsSourceThatIsDown(t *testing.T) {
	m := migrate(t, setup{schema: twoWaves})
	m.cli.Must("abort")
	copied := m.pg.NewStandby(t, "copied")
	m.ok(copied.Promote(t.Context()))
	m.pg.Kill()
	m.pg, m.sourceURL, m.fileLines = copied, copied.URL(pgtest.Migrator), "tables: [customers]"
	m.cli.Refused("may be a copy", "start", "-f", m.file())

	m.fileLines += "\naccept_lost: [earlier_source]"
	m.start()
	m.cutover()
	m.awaitReply(fromSource, creditAccount)
}

func TestPasswordsRefusesAnotherDatabaseBesideAnAtSignInAnOption(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	m.ok(m.pg.CreateDatabase(t.Context(), "staging"))
	m.psql(pgtest.App, "staging", twoWaves)
	m.sourceURL += "&application_name=tidemark@ops"
	m.start()
	m.cli.Must("abort")
	m.sourceURL = strings.Replace(m.sourceURL, fmt.Sprintf("/%s?", pgtest.Database), "/staging?", 1)
	m.cli.Refused("only the password", "passwords", "-f", m.file())
	m.fileLines = "tables: [acct]"
	if said := m.cli.Must("check", "-f", m.file()); !strings.Contains(said, "the source is not the database") {
		t.Errorf("another database was taken for the source: %s", said)
	}
}
