package realdb

import (
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestPostgresOverTLSIsVerified(t *testing.T) {
	m := prepare(t, setup{schema: acct, postgres: pgtest.Options{TLS: true}})
	verified, stranger := m.sourceURL, pgtest.NewWith(t, pgtest.Options{TLS: true})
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

func TestTargetThatRequiresTLS(t *testing.T) {
	t.Parallel()
	for name, o := range map[string]mongotest.Options{"replica set": {TLS: true}, "sharded": {TLS: true, Shards: 2}} {
		t.Run(name, func(t *testing.T) {
			m := prepare(t, setup{schema: acct, mongo: o})
			stranger := t.TempDir()
			m.ok(transport.Issue(stranger, nil))
			right := m.targetURL
			plain, _, _ := strings.Cut(right, "?")
			m.targetURL = plain + "?serverSelectionTimeoutMS=2000&tls=true&tlsCAFile=" +
				url.QueryEscape(filepath.Join(stranger, string(transport.Node), transport.AuthorityFile))
			m.cli.Refused("certificate signed by unknown authority", "start", "-f", m.file())
			m.targetURL = plain + "?serverSelectionTimeoutMS=2000"
			m.cli.Refused("connect to MongoDB", "start", "-f", m.file())

			m.targetURL = right
			m.start()
			m.sql("UPDATE acct SET bal = 1 WHERE id < 10")
			m.prove()
			m.wantTargetClosed(m.app)
		})
	}
}
