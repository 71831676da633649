package realdb

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const numberedPair = numberedOrders + "; CREATE TABLE held (id bigserial PRIMARY KEY); CREATE TABLE fees (id int PRIMARY KEY); INSERT INTO fees VALUES (1)"

// risingNumbers returns a function that draws more than a gateway keeps spare, and wants each number to be past those before it.
func (m *migration) risingNumbers() func(table string) {
	gateway, lasts := dial(m.T, m.cli, 0), map[string]int64{}
	return func(table string) {
		m.Helper()
		for range 3 {
			for _, n := range drawNumbers(m.T, gateway, table, 10_000) {
				if n <= lasts[table] {
					m.Fatalf("%d was followed by %d for %s", lasts[table], n, table)
				}
				lasts[table] = n
			}
		}
	}
}

func (m *migration) awaitClosedSequences(want string) {
	m.Helper()
	m.awaitTrue(fmt.Sprintf("coalesce(string_agg(sequencename, ' ' ORDER BY sequencename), '') = '%s' FROM pg_sequences WHERE schemaname = 'public' AND last_value = max_value", want))
}

func TestHeldSequenceStopsNoNumbersAndAnIdleOneWaitsForTheLastWave(t *testing.T) {
	m := migrate(t, setup{schema: numberedPair, file: "exclude_tables: [fees]"})
	m.cutover()
	draw := m.risingNumbers()
	draw("orders")
	draw("held")
	m.settle()
	holder, err := m.pg.Connect(t, pgtest.App).Begin(t.Context())
	m.ok(err)
	m.did(holder.Exec(t.Context(), "SELECT nextval('held_id_seq')"))
	finished := make(chan string, 1)
	go func() { output, _ := m.cli.Run("finish"); finished <- output }()
	m.awaitClosedSequences("orders_id_seq")
	draw("orders")
	draw("held")
	m.ok(holder.Commit(t.Context()))
	if output := <-finished; !strings.Contains(output, `closes the sequences ["held_id_seq" "orders_id_seq"]`) || !strings.Contains(output, `["quiet_id_seq"] stay open`) {
		t.Fatalf("finish says: %s", output)
	}
	m.awaitClosedSequences("held_id_seq orders_id_seq")
	draw("held")

	m.cli.Must("start", "-f", m.waveFile("fees", appUsers))
	draw("orders")
	draw("quiet")
	m.cutover()
	m.cli.Must("finish")
	m.awaitClosedSequences("held_id_seq orders_id_seq quiet_id_seq")
	m.pg.Kill()
	draw("quiet")
	draw("orders")
}

func TestRestoreAfterFinishIsReconciled(t *testing.T) {
	m := migrate(t, setup{schema: numberedPair})
	m.cutover()
	draw := m.risingNumbers()
	draw("orders")
	m.settle()
	putMongoBack := m.keepMongo(m.mongo.Sets[0])
	m.settle()
	m.cli.Must("leave", "fees")
	m.settle()
	putPostgresBack := m.keepPostgres()
	m.settle()
	m.cli.Must("finish")
	draw("orders")

	putPostgresBack()
	m.awaitClosedAgain()
	m.awaitClosedSequences("orders_id_seq")

	m.pg.Kill()
	putMongoBack()
	hasLeft := func() bool {
		err := m.app.Collection("fees").FindOne(t.Context(), bson.M{}).Err()
		return err != nil && strings.Contains(err.Error(), "has left the migration")
	}
	clitest.Eventually(t, "the table that left to be closed again", hasLeft)
	draw("orders")
	draw("orders")
	m.cli.Must("accept-loss")
	if !hasLeft() {
		t.Error("accept-loss has opened the table that left")
	}
	// The source is gone with a sequence that was left open, and the operator says where it goes on.
	counters, byHand := m.app.Collection("_tidemark.numbers"), bson.M{"last": int64(700), "step": int64(1), "end": int64(math.MaxInt32), "finishedBy": "operator", "revision": int64(1)}
	m.did(counters.DeleteOne(t.Context(), bson.M{"_id": "quiet_id_seq"}))
	m.did(counters.UpdateByID(t.Context(), "quiet_id_seq", bson.M{"$set": byHand}, options.UpdateOne().SetUpsert(true)))
	if first := drawNumbers(t, dial(t, m.cli, 0), "quiet", 1)[0]; first != 701 {
		t.Errorf("the operator's counter gave %d", first)
	}
}

func TestFinishAsksForTheRightToCloseASequenceInUse(t *testing.T) {
	m := prepare(t, setup{schema: "CREATE TABLE tickets (id bigint PRIMARY KEY)"})
	m.asAdmin(`CREATE ROLE stranger; CREATE SEQUENCE tickets_id_seq; ALTER SEQUENCE tickets_id_seq OWNER TO stranger;
		GRANT ALL ON tickets_id_seq TO PUBLIC; ALTER TABLE tickets ALTER id SET DEFAULT nextval('tickets_id_seq')`)
	m.start()
	m.cutover()
	draw := m.risingNumbers()
	draw("tickets")
	m.settle()
	grant := "GRANT stranger TO " + pgtest.Migrator
	m.cli.Refused("tickets_id_seq (fix: "+grant+")", "finish")
	m.asAdmin(grant)
	m.settle()
	m.cli.Must("finish")
	m.awaitClosedSequences("tickets_id_seq")
	draw("tickets")
}
