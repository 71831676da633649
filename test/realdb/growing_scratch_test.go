package realdb

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestGrowingTablesOutlastFaults(t *testing.T) {
	for _, scene := range []string{"promotion", "rewind"} {
		t.Run(scene, func(t *testing.T) { growingTables(t, scene) })
	}
}

func growingTables(t *testing.T, scene string) {
	tables := []string{"pay", "direct"}
	m := prepare(t, setup{busy: true, file: "max_rate: 100kB\n", schema: stagedTable("pay") + stagedTable("direct") + "CREATE SEQUENCE up START 5000"})
	standby := m.pg.NewStandby(t, "standby", "hot_standby_feedback = on", "sync_replication_slots = on", "cluster_name = standby", "wal_receiver_status_interval = 1s")
	m.asAdmin("ALTER SYSTEM SET synchronized_standby_slots = standby", "SELECT pg_reload_conf()")
	m.sourceURL = bothHosts(pgtest.Migrator, m.pg, standby)
	var url atomic.Pointer[string]
	url.Store(new(m.pg.URL(pgtest.App)))
	m.startStaged("pay")
	var conn *pgx.Conn
	var done atomic.Int64
	stop := m.repeat(func(ctx context.Context, n int) (err error) {
		time.Sleep(15 * time.Millisecond)
		if conn == nil || conn.IsClosed() {
			if conn, err = pgx.Connect(ctx, *url.Load()); err != nil {
				return nil
			}
		}
		for _, table := range tables {
			sql := []string{
				"INSERT INTO @ (id, bal, note) SELECT max(id) + 1, #, repeat('#z', 900) FROM @",
				"UPDATE @ SET bal = # WHERE id = (SELECT max(id) FROM @) OR id IN (20, 990)",
				"DELETE FROM @ WHERE id = (SELECT max(id) FROM @)",
				"INSERT INTO @ (id, bal, note) SELECT max(id) + 1, #, repeat('#y', 900) FROM @",
				"UPDATE @ SET id = (SELECT max(id) + 1 FROM @) WHERE id = 100 + # * 37 % 880",
				"UPDATE @ SET id = -# WHERE id = (SELECT max(id) - 1 FROM @)",
				"WITH d AS (DELETE FROM @ WHERE id = (SELECT max(id) FROM @) RETURNING id) INSERT INTO @ (id, old) SELECT id, '#' FROM d",
			}[n%7]
			if _, err := conn.Exec(ctx, strings.NewReplacer("@", table, "#", strconv.Itoa(n)).Replace(sql)); err == nil {
				done.Add(1)
			}
		}
		return nil
	})
	pass := func(what string) {
		goal := done.Load() + 150
		clitest.Eventually(t, "writes", func() bool { return done.Load() >= goal })
		s := m.cli.Status()
		t.Log(what, s.Phase, s.Copy.Rows, s.Blockers)
	}
	workers := func() {
		for _, n := range m.cli.Role(node.Worker) {
			m.ok(n.Kill())
			m.ok(n.Start())
		}
	}
	pass("began")
	if scene == "promotion" {
		m.awaitTrue("bool_or(catalog_xmin IS NOT NULL) FROM pg_replication_slots WHERE slot_type = 'physical'")
		m.asAdmin("CHECKPOINT")
		m.pg.Kill()
		m.ok(m.pg.Start(t.Context()))
		pass("crashed")
		workers()
		pass("workers")
		old := m.pg
		m.pg = standby
		m.awaitTrue("count(*) = 1 FROM pg_replication_slots WHERE synced AND NOT temporary")
		old.Kill()
		m.ok(m.pg.Promote(t.Context()))
		url.Store(new(m.pg.URL(pgtest.App)))
		pass("promoted")
	} else {
		putBack := m.keepMongo(m.mongo.Sets[0])
		rows := m.cli.Status().Copy.Rows
		clitest.Eventually(t, "more rows", func() bool { return m.cli.Status().Copy.Rows > rows })
		pass("backed up")
		putBack()
		pass("put back")
		standby.Kill()
		m.ok(standby.Start(t.Context()))
		pass("standby")
		workers()
	}
	clitest.Eventually(t, "a leader", func() bool { _, code := m.cli.Run("throttle", "--max-rate", "1MB"); return code == 0 })
	m.settle()
	pass("ready")
	stop()
	m.cli.Must("verify")
	for _, e := range m.cli.Status().History {
		t.Log(e.Text)
	}
	for _, table := range tables {
		var got []string
		for _, d := range m.find(table, bson.M{}) {
			var r struct {
				ID        int64 `bson:"_id"`
				Old, Note string
				Bal       int64
			}
			m.ok(bson.Unmarshal(d, &r))
			got = append(got, fmt.Sprintf("%d %s %d %s", r.ID, r.Old, r.Bal, r.Note))
		}
		want := map[string]bool{}
		for _, row := range m.column(m.judge(), "SELECT format('%s %s %s %s', id, old, coalesce(bal, 0), note) FROM "+table) {
			want[row] = true
		}
		for _, row := range got {
			if !want[row] {
				t.Errorf("%s has %.60s", table, row)
			}
		}
		if t.Log(table, len(got), "rows after", done.Load(), "writes"); len(got) != len(want) {
			t.Errorf("%s has %d of %d rows", table, len(got), len(want))
		}
	}
	if s := m.cli.Status(); s.Drift > 0 || len(s.WrongVersions) > 0 {
		t.Error(s.Drift, s.WrongVersions)
	}
}
