package realdb

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/lossy"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const notesSchema = `
	CREATE TABLE notes (id int PRIMARY KEY, words text);
	INSERT INTO notes SELECT generate_series(1, 40)`

const (
	holdStep = `{"do": "hold"}`
	onlyAsks = `{"tables": ["notes"]}`
	// lastWords cost the router that they are sent to its life.
	lastWords = "last words"
)

func noteStep(id int, words string) string {
	return fmt.Sprintf(`{"do": "update", "table": "notes", "key": {"id": %d}, "row": {"words": %q}}`, id, words)
}

func stepsCall(steps ...string) string { return `{"steps": [` + strings.Join(steps, ", ") + `]}` }

// lostIf is the Skip of a lossy.Rule that loses the very next reply, or none.
func lostIf(lost bool) int {
	if lost {
		return 0
	}
	return -1
}

// throughMortalRouters returns the application's URL. While mortal is set, the next router that answers lastWords dies instead.
func (m *migration) throughMortalRouters(mortal *atomic.Bool, died chan<- *mongotest.Process) string {
	var all *url.URL
	for _, router := range m.mongo.Routers {
		one, err := url.Parse(lossy.Through(m, m.target.URLThrough(mongotest.AppUser, router), lossy.Rule{
			Marker: lastWords, Lost: func() { router.Kill(); died <- router },
			Skip: func() int { return lostIf(mortal.Swap(false)) },
		}))
		if m.ok(err); all != nil {
			one.Host += "," + all.Host
		}
		all = one
	}
	return all.String()
}

// notesOffThePrimaryShard returns the database's primary shard, and the keys of some rows on the other.
func (m *migration) notesOffThePrimaryShard() (_ *mongotest.ReplicaSet, ids []int) {
	var database struct{ Primary string }
	m.ok(m.admin.Client().Database("config").Collection("databases").FindOne(m.Context(), bson.M{"_id": m.target.Name}).Decode(&database))
	for id := 1; id <= 40; id++ {
		plan, err := m.admin.RunCommand(m.Context(), bson.M{"explain": bson.D{{Key: "find", Value: "notes"}, {Key: "filter", Value: bson.M{"_id": id}}}}).Raw()
		if m.ok(err); plan.Lookup("queryPlanner", "winningPlan", "shards", "0", "shardName").StringValue() != database.Primary {
			ids = append(ids, id)
		}
	}
	return m.mongo.Sets[slices.IndexFunc(m.mongo.Sets, func(s *mongotest.ReplicaSet) bool { return s.Name == database.Primary })], ids
}

func TestEachClientOutlastsAnotherRoutersWriteADeadRouterAndADeadShard(t *testing.T) {
	needClients(t)
	m := prepare(t, setup{schema: notesSchema, mongo: mongotest.Options{Shards: 2, CacheGiB: 0.25, Args: []string{"--setParameter", "transactionLifetimeLimitSeconds=3600"}}})
	dir, postgres := m.installClients("caller"), m.pg.URL(pgtest.App)
	m.start()
	m.cutover()

	// A router hears of the other's writes only by chance.
	writer := m.connect(m.target.URLThrough(mongotest.AppUser, m.mongo.Routers[0])).Collection("notes")
	apart := m.callers(dir, m.cli.Gateways[0], postgres, func() string { return m.target.URLThrough(mongotest.AppUser, m.mongo.Routers[1]) })
	for id := 100; id < 250; id++ {
		m.did(writer.InsertOne(t.Context(), bson.M{"_id": id}))
		apart[id%len(apart)].make(stepsCall(noteStep(id, "seen")), "done on the target")
	}

	var mortal atomic.Bool
	died := make(chan *mongotest.Process, 1)
	all := m.callers(dir, m.cli.Gateways[0], postgres, func() string { return m.throughMortalRouters(&mortal, died) })
	primary, healthy := m.notesOffThePrimaryShard()
	for i, c := range all {
		mortal.Store(true)
		if !c.make(stepsCall(noteStep(healthy[i], "locked"), noteStep(healthy[i], lastWords)), "done on the target") {
			t.FailNow()
		}
		m.ok((<-died).Start(t.Context()))
	}

	m.settle()
	release := all.hold(func(i int) string { return stepsCall(noteStep(healthy[i], "moved"), holdStep) })
	primary.Members[0].Kill()
	var report api.SwitchReport
	clitest.Eventually(t, "the rollback", func() bool {
		return m.cli.JSON(&report, "rollback", "--without-target", "--accept-loss", "target") == 0
	})
	if report.PauseSeconds < wire.RouteLife.Seconds() {
		t.Errorf("the source opened after %.1f s, while a route to the target could be alive", report.PauseSeconds)
	}
	release()
	all.want("after a rollback without the target", "done on the source")
	m.wantRows("SELECT count(*) FROM notes WHERE words = 'moved'", "(3)")
}

// muffledGateway stands before a gateway, and counts the replies that it loses.
type muffledGateway struct {
	url     string
	silent  atomic.Bool
	refused atomic.Int64
}

func (m *migration) muffleGateway() *muffledGateway {
	g := &muffledGateway{}
	rule := lossy.Rule{Lost: func() { g.refused.Add(1) }, Skip: func() int { return lostIf(g.silent.Load()) }}
	// A database's URL has a login.
	g.url = strings.Replace(strings.TrimSuffix(lossy.Through(m, strings.Replace(m.cli.Gateways[0], "//", "//@", 1), rule), "/"), "@", "", 1)
	return g
}

// silence returns once the routes that it gave have expired.
func (g *muffledGateway) silence() {
	g.silent.Store(true)
	time.Sleep(wire.RouteLife)
}

// wantAwaited checks that each caller asks the silent gateway again and again, and makes its call only once that answers.
func (g *muffledGateway) wantAwaited(all callerSet, wanted string) {
	g.silence()
	for _, c := range all {
		before := g.refused.Load()
		c.send(onlyAsks)
		clitest.Eventually(c.m, c.language+" to ask again", func() bool {
			if len(c.answers) > 0 {
				c.m.Fatalf("with no gateway, %s says %q", c.language, <-c.answers)
			}
			return g.refused.Load() > before+30
		})
	}
	g.silent.Store(false)
	all.want("once the gateway answers", wanted)
}

func TestEachClientKeepsARouteOnlyWhileThatCannotBeWrong(t *testing.T) {
	needClients(t)
	m := prepare(t, setup{schema: notesSchema + "; CREATE TABLE drafts (id int PRIMARY KEY, words text); INSERT INTO drafts VALUES (1)"})
	m.asAdmin("CREATE ROLE reports LOGIN PASSWORD 'reports'", "GRANT SELECT ON notes TO reports")
	dir, gateway, mongodb := m.installClients("caller"), m.muffleGateway(), func() string { return m.target.AppURL }
	reports, err := url.Parse(m.pg.URL(pgtest.App))
	m.ok(err)
	reports.User = url.UserPassword("reports", "reports")
	writers, readers := m.callers(dir, gateway.url, m.pg.URL(pgtest.App), mongodb), m.callers(dir, gateway.url, reports.String(), mongodb)
	m.cli.Start(fmt.Sprintf("name: ledger\nsource: {url: %q, app_users: [%s], readers: [reports]}\ntarget: {url: %q, app_users: [%s]}\n",
		m.sourceURL, pgtest.App, m.targetURL, mongotest.AppUser))
	write := stepsCall(noteStep(1, "a"))
	writers.make(write, "done on the source")
	node := writers[slices.IndexFunc(writers, func(c *caller) bool { return c.language == "node" })]
	straggle := stepsCall(strings.Replace(noteStep(9, "late"), "update", "straggle", 1))
	node.make(straggle, "refused")
	m.wantRows("SELECT id FROM notes WHERE words = 'late'", "")
	readers.make(onlyAsks, "done on the source")

	// The source's fence stops a writer, and not a reader.
	gateway.silence()
	writers.make(write, "done on the source")
	gateway.wantAwaited(readers, "done on the source")
	m.cutover()
	time.Sleep(wire.RouteLife)
	readers.make(onlyAsks, "done on the target")
	writers.make(write, "done on the target")
	node.make(straggle, "refused")
	m.wantDocuments(0, "notes", bson.M{"words": "late"})
	gateway.wantAwaited(writers, "done on the target")

	const draft = `{"do": "update", "table": "drafts", "key": {"id": 1}, "row": {"words": "a"}}`
	release := writers.hold(func(int) string { return stepsCall(holdStep, draft) })
	m.settle()
	m.cli.Must("leave", "drafts")
	release()
	writers.want("after a leave", "done on the source")

	// Work that is cut off after 10 s gets longer in its next try, and work that only ends late commits.
	release = writers.hold(func(i int) string { return stepsCall(noteStep(i+1, "long"), holdStep) })
	time.Sleep(11 * time.Second)
	release()
	writers.want("after long work", "done on the target")

	m.settle()
	m.cli.Must("finish")
	clitest.Eventually(t, "a final route", func() bool {
		route, _ := dial(t, m.cli, 0).RouteOf(t.Context(), "notes")
		return route.Final
	})
	time.Sleep(wire.RouteLife)
	writers.make(write, "done on the target")
	gateway.silence()
	writers.make(write, "done on the target")
}
