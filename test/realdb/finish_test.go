package realdb

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/lossy"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// heldFor is how long these tests keep one of finish's checks waiting.
const heldFor = 14 * time.Second

func (m *migration) finishOnceFollowed() {
	m.Helper()
	clitest.Eventually(m, "finish to go ahead", func() bool { _, code := m.cli.Run("finish"); return code == 0 })
}

func TestFinishWaitsForAChangeThatAnOpenTransactionHoldsUp(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	txn := m.beginOnTarget()
	m.did(m.app.Collection("acct").UpdateByID(txn, int64(1), bson.M{"$set": bson.M{"bal": int64(1)}}))
	defer time.AfterFunc(heldFor, func() { _ = commit(txn) }).Stop()
	m.sql("ALTER TABLE acct ADD tier int NOT NULL DEFAULT 7")
	m.finishOnceFollowed()
	m.wantDocuments(1000, "acct", bson.M{"tier": 7})
}

func TestFinishFollowsAChangeOfTheLastMoment(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.cli.Ready()
	m.sql("ALTER TABLE acct ADD tag text")
	m.cli.Must("finish")
	clitest.Eventually(t, "the gateway to take the column", func() bool {
		return !strings.Contains(m.ask("POST", "/v1/txn", `{"ops": [{"op": "update", "table": "acct", "key": [1], "values": {"tag": "x"}}]}`), "error")
	})
}

func TestFinishDoesNotPassOverATableThatItCannotRead(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.sql("CREATE TABLE coupon (id int PRIMARY KEY); INSERT INTO coupon VALUES (1)")
	holder := m.pg.Connect(t, pgtest.App)
	m.did(holder.Exec(t.Context(), "BEGIN; LOCK TABLE coupon"))
	var release sync.WaitGroup
	defer release.Wait()
	release.Go(func() {
		time.Sleep(heldFor)
		_, _ = holder.Exec(t.Context(), "COMMIT")
	})
	m.cli.Refused("cannot finish", "finish")
}

func TestFinishNoticesACollectionThatWasDropped(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.cli.Ready()
	m.cli.Must("pause")
	m.ok(m.admin.Collection("acct").Drop(t.Context()))
	m.cli.Refused("is paused", "finish")
	m.cli.Must("resume")
	m.cli.Refused("truncated or dropped", "finish")
	m.awaitBlocker("truncated or dropped")
	m.cli.Refused("truncated or dropped", "finish")
}

func TestFinishWithoutTheSourceHasToBeAskedFor(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.pg.Stop()
	m.cli.Refused("--accept-unchecked", "finish")
	var finishing sync.WaitGroup
	finishing.Go(func() { m.cli.Run("finish", "--accept-unchecked") })
	clitest.Eventually(t, "the migration to end", func() bool { return slices.Contains([]api.Phase{api.Finishing, api.Finished}, m.cli.Status().Phase) })
	m.ok(m.pg.Start(t.Context()))
	finishing.Wait()
	if history := m.cli.Must("history"); !strings.Contains(history, "finished, although the source's tables could not be compared") {
		t.Errorf("the history does not say what was not checked:\n%s", history)
	}
}

func TestFinishSearchesTheSourcesLogThoughAConnectionIsCut(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	var cuts atomic.Int64
	m.sourceURL = lossy.Through(t, m.sourceURL, lossy.Rule{
		Marker: "START_REPLICATION",
		Skip:   func() int { return int(min(cuts.Load(), 1)) - 1 },
		Lost:   func() { cuts.Add(-1) },
	})
	m.start()
	m.cutover()
	m.killWorkers()
	m.asAdmin("INSERT INTO acct VALUES (7000, 5, 'only here')")
	cuts.Store(2)
	m.cli.Refused("1 foreign write", "finish", "--accept-unchecked")
	if cuts.Load() > 0 {
		t.Error("the search was not cut")
	}
}

func TestFinishBesideACutoverMakesItsChecks(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	// The gap blocks finish, and no switch.
	m.cutover()
	m.loseSourceLogOf(func() {})
	m.rollback()
	stop := make(chan struct{})
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for {
				select {
				case <-stop:
					return
				default:
					m.cli.Run("finish")
				}
			}
		})
	}
	m.cutover()
	close(stop)
	callers.Wait()
	m.cli.Refused("lost a part of its log", "finish")
}
