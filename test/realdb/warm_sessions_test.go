package realdb

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestWarmSessionsMeetTheFence(t *testing.T) {
	m := prepare(t, setup{busy: true, postgres: pgtest.Options{Settings: []string{"max_connections = 300"}}, schema: `
		CREATE TABLE flat (id bigint PRIMARY KEY, n bigint); INSERT INTO flat VALUES (0, 0);
		CREATE TABLE parts (id bigint PRIMARY KEY, n bigint) PARTITION BY RANGE (id);
		CREATE TABLE part1 PARTITION OF parts FOR VALUES FROM (MINVALUE) TO (MAXVALUE); INSERT INTO parts VALUES (0, 0);
		CREATE VIEW seen AS TABLE flat;
		CREATE FUNCTION pay(k bigint) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN INSERT INTO flat VALUES (k, 1); END';
		CREATE FUNCTION look() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN (SELECT n FROM flat WHERE id = 0); END';`})
	m.asAdmin("CREATE USER wide PASSWORD '" + pgtest.Password + "' IN ROLE pg_write_all_data", "GRANT SELECT ON ALL TABLES IN SCHEMA public TO wide", "GRANT pg_signal_backend TO "+pgtest.Migrator)
	standby := m.pg.NewStandby(t, "standby", "max_connections = 300", "hot_standby_feedback = on", "wal_receiver_status_interval = 1s")
	m.sourceURL += fmt.Sprintf("&tidemark_standbys=127.0.0.1:%d", standby.Port)
	m.start()
	m.settle()
	writes := []string{"INSERT INTO flat VALUES ($1, 1)", "INSERT INTO parts VALUES ($1, 1)", "INSERT INTO part1 VALUES ($1, 1)", "INSERT INTO seen VALUES ($1, 1)", "SELECT pay($1)",
		"MERGE INTO flat USING (SELECT $1::bigint k) s ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k, 1)", "WITH w AS (INSERT INTO parts VALUES ($1, 1)) SELECT 1"}
	reads := []string{"SELECT n FROM flat WHERE id <= $1 LIMIT 1", "SELECT n FROM parts WHERE id <= $1 LIMIT 1", "SELECT look() + $1"}
	var next, calls, refusals atomic.Int64
	var mu sync.Mutex
	for round := range 4 {
		var closed atomic.Bool
		saved := map[string][]int64{}
		var all, warm sync.WaitGroup
		session := func(url, setup, sql string, write, open bool) {
			warm.Add(1)
			all.Go(func() {
				ctx := context.Background()
				conn, err := pgx.Connect(ctx, url)
				if err == nil {
					defer conn.Close(ctx)
					_, err = conn.Exec(ctx, "SET plan_cache_mode = force_generic_plan;"+setup)
				}
				for i := 0; i < 8 && err == nil; i++ {
					_, err = conn.Exec(ctx, sql, next.Add(1))
				}
				if err == nil && open { // It holds its locks, and so hears of nothing by taking one.
					if _, err = conn.Exec(ctx, "BEGIN"); err == nil && !write {
						_, err = conn.Exec(ctx, sql, 1)
					}
				}
				if warm.Done(); err != nil {
					t.Errorf("round %d %s: %v", round, sql, err)
					return
				}
				for after := 0; after < 3; time.Sleep(30 * time.Millisecond) {
					late, id := closed.Load(), next.Add(1)
					if open && !late {
						continue
					}
					_, err := conn.Exec(ctx, sql, id)
					if calls.Add(1); late {
						after++
						refusals.Add(1)
					}
					if err == nil && late {
						t.Errorf("round %d: %q passed the fence (%s, %q, open %t)", round, sql, url, setup, open)
					} else if table := map[bool]string{true: "parts", false: "flat"}[strings.Contains(sql, "part")]; err == nil && write {
						mu.Lock()
						saved[table] = append(saved[table], id)
						mu.Unlock()
					}
				}
			})
		}
		for _, who := range [][2]string{{pgtest.App, ""}, {"wide", ""}, {pgtest.Admin, "SET ROLE " + pgtest.App}} {
			for _, open := range []bool{false, true} {
				for _, sql := range writes {
					session(m.pg.URL(who[0]), who[1], sql, true, open)
				}
				for _, sql := range reads {
					session(m.pg.URL(who[0]), who[1], sql, false, open)
					session(standby.URL(who[0]), who[1], sql, false, open)
				}
			}
		}
		warm.Wait()
		m.settle()
		out, code := "", 1
		for try := 0; try < 6 && code != 0; try++ {
			out, code = m.cli.Run("cutover", "--wait", "30s")
			if code == 2 {
				out, code = m.cli.Run("cutover")
			}
			t.Log(out)
		}
		closed.Store(true)
		if all.Wait(); code != 0 {
			t.Fatal(out)
		}
		for table, ids := range saved {
			m.wantDocuments(int64(len(ids)), table, bson.M{"_id": bson.M{"$in": ids}})
		}
		t.Log("round", round, "saved", len(saved["flat"])+len(saved["parts"]), "calls", calls.Load(), "after the close", refusals.Load())
		m.rollback()
		m.sql("UPDATE flat SET n = n + 1 WHERE id = 0")
		time.Sleep(2 * time.Second)
	}
	m.prove()
}
