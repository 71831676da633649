package realdb

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

var freezeTimes = flag.Int("freeze-times", 1, "moments of a switch, 25 ms apart, at which each of MongoDB's processes is frozen")

// extraWait is the most that an application may wait beyond MongoDB's own failover.
const extraWait = 5 * time.Second

// outage writes, and gives each try little time, so that no try waits on a frozen
// process. Its function returns the longest that no write succeeded, once one has again.
func (m *migration) outage(write func(ctx context.Context, n int) bool) (end func() time.Duration) {
	var longest time.Duration
	var writes atomic.Int64
	last := time.Now()
	stop := m.repeat(func(ctx context.Context, n int) error {
		ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		defer cancel()
		if write(ctx, n) {
			longest, last = max(longest, time.Since(last)), time.Now()
			writes.Add(1)
		}
		time.Sleep(10 * time.Millisecond)
		return nil
	})
	return func() time.Duration {
		before := writes.Load()
		clitest.Eventually(m, "writes to go on", func() bool { return writes.Load() > before+30 })
		stop()
		return longest
	}
}

// switchFreezing starts a switch, freezes a process some time into it, and wakes
// that only once the application is served again.
func (m *migration) switchFreezing(side string, into time.Duration, process *mongotest.Process) {
	m.cli.Ready()
	current, pg, first := m.route(-1), m.pg.Connect(m, pgtest.App), int(time.Now().UnixMicro())
	var acknowledged []string
	failover := m.outage(func(ctx context.Context, _ int) bool {
		_, err := m.app.Collection("outside").InsertOne(ctx, bson.M{})
		return err == nil
	})
	wait := m.outage(func(ctx context.Context, n int) bool {
		if pg.IsClosed() {
			pg = m.pg.Connect(m, pgtest.App)
		}
		_, err := pg.Exec(m.Context(), "INSERT INTO acct VALUES ($1)", first+2*n)
		if n = first + 2*n; err != nil {
			n++
			_, err = m.app.Collection("acct").InsertOne(ctx, bson.M{"_id": n})
		}
		if err == nil {
			acknowledged = append(acknowledged, fmt.Sprint(n))
		}
		return err == nil
	})
	var command sync.WaitGroup
	command.Go(func() { m.cli.Run(verbs[side]) })
	// The time counts from the freeze's first refusal, or from the start of a cutover.
	for m.route(current.Revision); side == "source" && m.Context().Err() == nil; {
		if _, err := m.app.Collection("acct").DeleteOne(m.Context(), bson.M{"_id": -1}); err != nil {
			break
		}
	}
	time.Sleep(into)
	m.ok(process.Pause())
	took, waited := failover(), wait()
	m.ok(process.Resume())
	command.Wait()
	if m.Logf("frozen %v into the %s: writes stopped for %v, and the failover took %v", into, verbs[side], waited, took); waited > took+extraWait {
		m.Errorf("that is over %v more", extraWait)
	}
	if m.cli.Ready(); string(m.cli.Status().Live) != side {
		m.switchOver(verbs[side])
	}
	m.awaitTrue(fmt.Sprintf("count(*) = %d FROM acct WHERE id IN (%s)", len(acknowledged), strings.Join(acknowledged, ",")))
}

func TestAFrozenMongoDBProcessDoesNotKeepBothSidesShut(t *testing.T) {
	t.Parallel()
	primary := func(m *migration) *mongotest.Process {
		process, err := m.mongo.Sets[0].Primary(m.Context())
		m.ok(err)
		return process
	}
	for name, c := range map[string]struct {
		mongo mongotest.Options
		pick  func(*migration) *mongotest.Process
	}{
		"mongos":            {sharded, func(m *migration) *mongotest.Process { return m.mongo.Routers[1] }},
		"primary":           {mongotest.Options{Members: 3, Impatient: true}, primary},
		"a shard's primary": {mongotest.Options{Shards: 1, Members: 3, Impatient: true}, primary},
	} {
		t.Run(name, func(t *testing.T) {
			m := prepare(t, setup{schema: acct, mongo: c.mongo})
			if routers := m.mongo.Routers; routers != nil {
				m.app = m.connect(m.target.URLThrough(mongotest.AppUser, routers[0]))
			}
			m.insert("outside", bson.M{})
			m.start()
			for moment := range *freezeTimes {
				into := time.Duration(moment) * 25 * time.Millisecond
				if moment == 0 {
					m.cutover() // a failover takes long, and only a rollback closes MongoDB
				} else {
					m.switchFreezing("target", into, c.pick(m))
				}
				m.switchFreezing("source", into, c.pick(m))
			}
		})
	}
}

// holdsLocks reports whether a transaction is waiting for its client with one of the first two accounts locked.
func (m *migration) holdsLocks() bool {
	txn := m.beginOnTarget()
	defer mongo.SessionFromContext(txn).EndSession(txn)
	_, err := m.app.Collection("acct").UpdateMany(txn, bson.M{"_id": bson.M{"$in": bson.A{1, 2}}}, bson.M{"$inc": bson.M{"bal": 1}})
	return err != nil && strings.Contains(err.Error(), "WriteConflict")
}

func TestADeadOrFrozenGatewayHoldsNoLockOnMongoDB(t *testing.T) {
	// This is far from both the 2 s that it takes, and the minute that MongoDB would.
	const limit = 10 * time.Second
	m := migrate(t, setup{schema: acct, mongo: sharded})
	m.cutover()
	gateway := m.cli.Role(node.Gateway)[0]
	for _, phase := range []string{"live", "finished", "in a later wave"} {
		switch phase {
		case "finished":
			m.cli.Must("finish")
		case "in a later wave":
			m.sql(jobsTable)
			m.cli.Must("start", "-f", m.waveFile("jobs", appUsers))
			m.cli.Ready()
		}
		for _, kill := range []bool{false, true} {
			var transfers sync.WaitGroup
			ctx, stop := context.WithCancel(t.Context())
			transfers.Go(func() {
				for ctx.Err() == nil {
					m.ask(http.MethodPost, "/v1/txn", `{"ops": [{"op": "add", "table": "acct", "key": [1], "values": {"bal": -1}},
						{"op": "add", "table": "acct", "key": [2], "values": {"bal": 1}}]}`)
				}
			})
			clitest.Eventually(t, "the gateway to be frozen in a transaction", func() bool {
				m.ok(gateway.Resume())
				time.Sleep(20 * time.Millisecond)
				m.ok(gateway.Pause())
				time.Sleep(100 * time.Millisecond)
				return m.holdsLocks()
			})
			began, heal := time.Now(), (*local.Node).Resume
			if stop(); kill {
				heal = (*local.Node).Start
				m.ok(gateway.Kill())
			}
			waiting, cancel := context.WithTimeout(t.Context(), limit)
			m.did(m.app.Collection("acct").UpdateMany(waiting, bson.M{"_id": bson.M{"$in": bson.A{1, 2}}}, bson.M{"$set": bson.M{"note": fmt.Sprint(began)}}))
			cancel()
			t.Logf("%s, killed %v: a plain write waited %v", phase, kill, time.Since(began))
			m.ok(heal(gateway))
			transfers.Wait()
		}
	}
}
