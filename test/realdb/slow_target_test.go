package realdb

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// rollBackWith demands that a dry run passes and leaves the target live, and then that the rollback does.
func (m *migration) rollBackWith(flags ...string) (report api.SwitchReport) {
	m.Helper()
	if m.cli.Must(append([]string{"rollback", "--dry-run"}, flags...)...); m.cli.Status().Live != "target" {
		m.Fatal("the dry run has switched")
	}
	m.ok(json.Unmarshal([]byte(m.cli.Must(append([]string{"rollback", "--json"}, flags...)...)), &report))
	return report
}

func TestRollbackGetsPastADeadRouterAndANewWriterWithoutAPass(t *testing.T) {
	m := prepare(t, setup{schema: acct, mongo: mongotest.Options{Shards: 1, Members: 1}})
	m.startFromInit() // which accepts no risk
	m.cutover()
	m.set("acct", 1, bson.M{"bal": 7})
	m.cli.Ready()
	m.ok(m.mongo.Admin.Database("shop").RunCommand(t.Context(), bson.D{{Key: "createUser", Value: "clerk"}, {Key: "pwd", Value: "clerk"}, {Key: "roles", Value: bson.A{"readWrite"}}}).Err())
	dead := m.mongo.Routers[1]
	dead.Kill()
	m.cli.Refused("waive shared_cluster", "rollback", "--without-router", dead.Addr)
	m.cli.Must("waive", "shared_cluster")
	m.rollBackWith("--without-router", dead.Addr)
	m.wantRows("SELECT bal FROM acct WHERE id = 1", "(7)")
}

func TestRollbackGetsPastAFrozenRouterAndALongLag(t *testing.T) {
	m := prepare(t, setup{busy: true, mongo: mongotest.Options{Shards: 2, Members: 1}})
	healthy, sick := m.mongo.Routers[1], m.mongo.Routers[0]
	m.target.AppURL = m.target.URLThrough(mongotest.AppUser, healthy)
	b := m.openBank(m.pg.URL(pgtest.App))
	m.start()

	m.cutover()
	m.cli.Must("rollback")
	b.awaitTransfers("source")

	b.switchTo("target")
	frozen := m.mongo.Sets[1]
	m.ok(frozen.Members[0].Pause())
	m.cli.AwaitStatus(fmt.Sprintf("the target is live, but shard %q does not answer (MongoDB at %s/%s)", frozen.Name, sick.Addr, m.target.Name))
	m.cli.Refused("cannot roll back without the target", "rollback")
	m.ok(frozen.Members[0].Resume())
	m.cli.Ready()

	m.ok(sick.Pause())
	m.cli.AwaitStatus("the target is live, but mongos " + sick.Addr + " does not answer")
	m.awaitBlocker("--without-router " + sick.Addr)
	m.cli.Refused("--without-router "+sick.Addr, "rollback")
	m.cli.Refused("every mongos", "rollback", "--without-router", sick.Addr+","+healthy.Addr)
	if report := m.rollBackWith("--without-router", sick.Addr); report.PauseSeconds > 5 {
		t.Errorf("the report is %+v", report)
	}
	b.awaitTransfers("source")
	m.ok(sick.Resume())

	b.switchTo("target")
	holder := m.pg.Connect(t, pgtest.Admin)
	m.did(holder.Exec(t.Context(), "BEGIN; LOCK accounts IN SHARE MODE"))
	m.awaitBlocker("--max-pause")
	m.cli.Refused("--max-pause", "rollback")
	stop := m.repeat(func(ctx context.Context, _ int) (err error) {
		if time.Sleep(100 * time.Millisecond); !holder.IsClosed() && m.cli.Status().Phase == api.Switching {
			time.Sleep(6 * time.Second)
			err = holder.Close(ctx)
		}
		return err
	})
	if report := m.rollBackWith("--max-pause", "60s"); report.PauseSeconds < 6 {
		t.Errorf("the pause was meant to be long: %+v", report)
	}
	stop()
	b.awaitTransfers("source")
	m.cli.Must("verify")
	if wrong := m.cli.Status().WrongVersions; len(wrong) > 0 {
		t.Errorf("replay is blamed for %v", wrong)
	}
	b.audit()
}

func TestSlowedWritesLetReplayCatchUpForARollback(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE FUNCTION dawdle(bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
			PERFORM pg_advisory_lock(1), pg_sleep(0.004), pg_advisory_unlock(1) WHERE current_setting('session_replication_role') = 'replica';
			RETURN $1;
		END $$;
		CREATE TABLE entry (id bigint PRIMARY KEY); CREATE INDEX ON entry (dawdle(id))`})
	m.cutover()
	app, err := client.Dial(t.Context(), client.Config{Gateways: m.cli.Gateways})
	m.ok(err)
	defer app.Close()
	const rowsEach = 20
	var saved, unknown, overloaded int
	stop := m.repeat(func(ctx context.Context, n int) error {
		next := time.After(50 * time.Millisecond)
		var ops []client.Op
		for i := range rowsEach {
			ops = append(ops, client.Put("entry", nil, n*rowsEach+i))
		}
		_, err := app.Do(ctx, ops...)
		if failure, _ := errors.AsType[*client.Error](err); err == nil {
			saved += rowsEach
		} else if failure != nil && failure.Code == client.CodeOverloaded {
			overloaded++
		} else {
			unknown += rowsEach
		}
		<-next
		return nil
	})
	clitest.Eventually(t, "replay to fall behind", func() bool { return m.cli.Status().LagSeconds > 2 })
	m.cli.Refused("--slow-writes", "rollback")
	began := time.Now()
	report := m.rollBackWith("--slow-writes")
	if stop(); report.PauseSeconds > 5 || overloaded == 0 {
		t.Errorf("the report is %+v", report)
	}
	t.Logf("it took %v; %d transactions ended as overloaded", time.Since(began), overloaded)
	m.wantRows(fmt.Sprintf("SELECT count(*) BETWEEN %d AND %d FROM entry", saved, saved+unknown), "(t)")
}

func TestRollbackKeepsWhatItIsToldToAccept(t *testing.T) {
	m := migrate(t, setup{schema: acctWithLostCheck + "CREATE TABLE txn (id int PRIMARY KEY, acct bigint REFERENCES acct)"})
	m.cutover()
	m.insert("txn", bson.M{"_id": 1, "acct": int64(7000)})
	m.awaitBlocker("--accept-drift")
	m.cli.Refused("--accept-drift", "rollback")
	m.asAdmin("UPDATE acct SET bal = 9 WHERE id = 1")
	for _, bal := range []int64{4, 0} { // Replay would skip either, if it shared a batch with the refused writes.
		m.set("acct", 2, bson.M{"bal": bal})
		m.awaitTrue(fmt.Sprintf("(SELECT bal = %d FROM acct WHERE id = 2)", bal))
	}
	m.ok(m.app.Client().UseSession(t.Context(), func(ctx context.Context) error {
		_, err := mongo.SessionFromContext(ctx).WithTransaction(ctx, func(ctx context.Context) (any, error) {
			pay := func(id, amount int64) mongo.WriteModel {
				return mongo.NewUpdateOneModel().SetFilter(bson.M{"_id": id}).SetUpdate(bson.M{"$inc": bson.M{"bal": amount}})
			}
			return m.app.Collection("acct").BulkWrite(ctx, []mongo.WriteModel{pay(3, 3), pay(2, -3)})
		})
		return err
	}))
	m.set("acct", 2, bson.M{"bal": int64(-5)})
	m.forceInsert("acct", bson.M{"_id": int64(8000), "memo": "fits no row"})
	m.awaitDrift(3)
	m.cli.Refused("--accept-loss acct", "rollback")
	m.cli.Refused("--accept-loss acct", "rollback", "--accept-drift", "--accept-unchecked", "--dry-run")
	m.cli.Refused("--accept-drift", "rollback", "--accept-loss", "acct")
	if history := m.cli.Must("history"); strings.Count(history, "refused to switch to the source") != 3 || strings.Contains(history, "[2]") {
		t.Errorf("want three refusals in the history, without their keys:\n%s", history)
	}

	report := m.rollBackWith("--accept-loss", "acct", "--accept-drift")
	if report.Drift.Count != 1 || report.Stranded.Count != 2 || report.Orphans.Count != 1 {
		t.Errorf("the report is %+v", report)
	}
	m.wantRows("SELECT id, bal FROM acct WHERE id IN (1, 2, 8000) UNION ALL SELECT * FROM txn ORDER BY 2", "(2,0) (1,9) (1,7000)")
	if got := m.cli.Stranded(); len(got) != 2 || got[0] != `put acct [2] {"id":2,"bal":-5,"note":"x"}` || !strings.Contains(got[1], `"memo":"fits no row"`) {
		t.Errorf("the stranded writes are %q", got)
	}
	var list struct {
		Torn     []api.StrandedTxn
		Untraced int
	}
	m.cli.JSON(&list, "stranded")
	var torn strings.Builder
	for _, txn := range list.Torn {
		for _, w := range txn.Writes {
			fmt.Fprintf(&torn, "%s %s ", w.State, w.Key)
		}
		torn.WriteString("; ")
	}
	if torn.String() != "replayed [3] refused [2] ; refused [2] ; refused [8000] ; " || list.Untraced != 0 || strings.Count(m.cli.Must("stranded"), "torn transaction") != 3 {
		t.Errorf("the torn transactions are %q, and %d rows have none", torn.String(), list.Untraced)
	}
	if kept := m.kept(); !slices.Contains(kept, `target acct {"id":1,"bal":0,"note":"x"}`) || !slices.Contains(kept, "target txn ") {
		t.Errorf("the kept rows are %q", kept)
	}

	// The stranded keys take the source's rows. The drift waits for the operator.
	m.awaitDrift(1)
	m.wantDocuments(1, "acct", bson.M{"_id": 1, "bal": 0})
	m.sql("DELETE FROM txn")
	m.cli.Must("repair")
	m.cli.Must("dismiss")
	m.cutover()
	if m.kept("--discard"); len(m.cli.Stranded()) > 0 {
		t.Error("the stranded writes were not discarded")
	}
}
