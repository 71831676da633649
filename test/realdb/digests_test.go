package realdb

import (
	"fmt"
	"strings"
	"testing"
)

func TestSweepOfAStandbysDigestsDoubtsOnlyTheRowsThatDiffer(t *testing.T) {
	m := prepare(t, setup{schema: `
		CREATE TABLE spans (id bigint PRIMARY KEY, bal int, rate float8, note text, doc jsonb, at timestamptz DEFAULT now());
		CREATE TABLE names (LIKE spans); ALTER TABLE names ALTER id TYPE text, ADD PRIMARY KEY (id);
		INSERT INTO spans SELECT g, -g, g / 7.0, repeat('x', 200), jsonb_build_object('n', g, 'é', 1.10) FROM generate_series(1, 1000) g;
		INSERT INTO names SELECT * FROM spans`})
	standby := m.pg.NewStandby(t, "standby", "log_statement = all")
	m.sourceURL += fmt.Sprint("&tidemark_standbys=127.0.0.1:", standby.Port)
	m.start()
	m.cli.Ready()
	if log := standby.Log(); !strings.Contains(log, "record_send") || strings.Contains(log, `LATERAL (SELECT t."id", t."bal"`) {
		t.Fatalf("the standby sent no digests, or sound rows were looked up again:\n%s", log)
	}
	for _, table := range []string{"spans", "names"} {
		m.unlogged(fmt.Sprintf(`
			UPDATE %s SET bal = NULL WHERE bal = -1; UPDATE %[1]s SET rate = 0 WHERE bal = -2; UPDATE %[1]s SET note = note || 'x' WHERE bal = -3;
			UPDATE %[1]s SET doc = '{}' WHERE bal = -4; DELETE FROM %[1]s WHERE bal = -5`, table))
	}
	m.cli.Run("verify", "--full")
	m.awaitDrift(10)
}

// Only for the columns that PostgreSQL hashes one by one does MongoDB send hashes too.
func TestSweepOnAStandbyStillHashesLongValues(t *testing.T) {
	m := prepare(t, setup{schema: `
		CREATE TABLE scans (id bigint PRIMARY KEY, body text); ALTER TABLE scans ALTER body SET STORAGE EXTERNAL;
		INSERT INTO scans SELECT g, repeat(md5(g::text), 1000) FROM generate_series(1, 300) g; ANALYZE scans`})
	standby := m.pg.NewStandby(t, "standby", "log_statement = all")
	m.sourceURL += fmt.Sprint("&tidemark_standbys=127.0.0.1:", standby.Port)
	m.start()
	m.cli.Ready()
	if !strings.Contains(standby.Log(), `sha256(pg_catalog.textsend(t."body"))`) {
		t.Fatal("the standby hashed no long value, so MongoDB sent them all")
	}
}
