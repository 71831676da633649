package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/testbed/pgtest"
)

func TestPostgresOverTLSIsVerified(t *testing.T) {
	m := prepare(t, setup{schema: acct, postgres: pgtest.Options{TLS: true}})
	verified, stranger := m.sourceURL, launchPostgres(t, pgtest.Options{TLS: true})
	address, _, _ := strings.Cut(verified, "?")
	for why, query := range map[string]string{
		"unknown authority": "?sslmode=verify-full&sslrootcert=" + stranger.AuthorityFile(),
		"no encryption":     "?sslmode=disable",
	} {
		m.sourceURL = address + query
		m.cli.Refused(why, "start", "-f", m.file())
	}
	m.sourceURL = verified
	stop := m.keepWriting("UPDATE acct SET bal = #, note = repeat('n', # % 300) WHERE id % 50 = # % 50")
	m.start()
	m.cli.Ready()
	stop()
	m.wantRows("SELECT bool_and(ssl), count(*) FROM pg_stat_replication JOIN pg_stat_ssl USING (pid)", "(t,1)")
	m.prove()
}

func TestOrphansBlockTheRollbackByName(t *testing.T) {
	m := migrate(t, setup{schema: acct + `
		CREATE SEQUENCE invoice; CREATE TABLE inv (id text PRIMARY KEY DEFAULT 'INV-' || nextval('invoice'), acct bigint REFERENCES acct);
		INSERT INTO inv (acct) VALUES (1)`})
	m.cutover()
	m.remove("acct", 1)
	m.awaitBlocker(`table inv breaks the foreign key "inv_acct_fkey" at ["INV-1"]`)
	m.cli.Refused("INV-1", "rollback")
	m.set("inv", "INV-1", bson.M{"acct": 2})
	m.cli.Ready()

	m.insert("inv", bson.M{"_id": "INV-2", "acct": 5000})
	m.cli.Refused("INV-2", "rollback")
	m.insert("acct", bson.M{"_id": 5000})
	m.rollback()
	m.sql("INSERT INTO inv (acct) VALUES (3)")
	m.wantRows("SELECT * FROM inv ORDER BY id", "(INV-1,2) (INV-2,5000) (INV-3,3)")
}

func TestServerWithTooFewConnectionsIsRefused(t *testing.T) {
	m := prepare(t, setup{schema: acct, postgres: pgtest.Options{Settings: []string{"max_connections = 30"}}, up: []string{"--workers", "8"}})
	m.cli.Refused("raise max_connections", "check", "-f", m.file())
}
