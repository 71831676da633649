package realdb

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// seat stays whole, member is sharded on its tenant, and parcel on a column outside its key.
const placedTables = `
	CREATE TABLE seat (id bigint PRIMARY KEY, place bigint UNIQUE);
	INSERT INTO seat SELECT g, g FROM generate_series(0, 39) g;
	CREATE TABLE member (tenant bigint, id bigint, email text, PRIMARY KEY (tenant, id), UNIQUE (email, tenant));
	INSERT INTO member SELECT g % 10, g, 'm' || g FROM generate_series(0, 999) g;
	CREATE TABLE parcel (id bigint CONSTRAINT parcel_id PRIMARY KEY, depot bigint NOT NULL, label text);
	INSERT INTO parcel SELECT g, g % 7, repeat('x', 200) FROM generate_series(0, 999) g;
	CREATE FUNCTION swap_seats(a bigint, b bigint) RETURNS void LANGUAGE plpgsql AS $$
	DECLARE
		pa bigint := (SELECT place FROM seat WHERE id = a);
		pb bigint := (SELECT place FROM seat WHERE id = b);
	BEGIN
		UPDATE seat SET place = NULL WHERE id = a;
		UPDATE seat SET place = pa WHERE id = b;
		UPDATE seat SET place = pb WHERE id = a;
	END $$;`

func (m *migration) swapSeats(ctx context.Context, a, b int64) error {
	session, err := m.app.Client().StartSession()
	if err != nil {
		return err
	}
	defer session.EndSession(ctx)
	_, err = session.WithTransaction(ctx, func(ctx context.Context) (any, error) {
		var held struct{ Place any }
		for _, id := range []int64{a, b, a} {
			update := bson.M{"$set": bson.M{"place": held.Place}}
			if err := m.app.Collection("seat").FindOneAndUpdate(ctx, bson.M{"_id": id}, update).Decode(&held); err != nil {
				return nil, err
			}
		}
		return true, nil
	})
	return err
}

func TestUniqueValuesAndShardKeysChangeInBothDirections(t *testing.T) {
	const choice = "max_rate: 50KB\nmapping: {parcel: {shard_key: [depot]}}\n"
	m := prepare(t, setup{gated: true, schema: placedTables, file: choice, mongo: mongotest.Options{Shards: 2}})
	if output, code := m.cli.Run("check", "-f", m.file()); code != 1 || !strings.Contains(output, "accept_lost: [parcel_id]") {
		t.Fatalf("check does not ask to accept the loss of the primary key: %s", output)
	}
	m.fileLines = choice + "accept_lost: [parcel_id]\n"
	stop := m.keepWriting(
		"SELECT swap_seats((random() * 39)::int, (random() * 39)::int)",
		"UPDATE parcel SET depot = depot + 1 WHERE id = (SELECT (random() * 999)::int)")
	m.start()
	m.awaitCopying()
	m.unthrottle()
	clitest.Eventually(m, "the sweep", func() bool { return m.cli.Status().Sweep.Rows > 0 })
	stop()
	m.cutover()
	m.wantNoneSetAside()
	if _, err := m.app.Collection("member").InsertOne(t.Context(), bson.M{"_id": bson.D{{Key: "tenant", Value: int64(1)}, {Key: "id", Value: int64(-1)}}, "email": "m1"}); err == nil {
		t.Error("the sharded collection took a second member with one email")
	}

	depots, calls := map[int64]int64{}, make(chan struct{}, 100)
	stop = m.repeat(func(ctx context.Context, n int) error {
		if err := m.swapSeats(ctx, rand.Int64N(20), 20+rand.Int64N(20)); err != nil {
			return err
		}
		select {
		case calls <- struct{}{}:
		default:
		}
		var parcel struct{ Depot int64 }
		id := int64(n % 5)
		if err := m.app.Collection("parcel").FindOne(ctx, bson.M{"_id": id}).Decode(&parcel); err != nil {
			return err
		}
		depots[id] = parcel.Depot + 1
		_, err := m.app.Collection("parcel").UpdateOne(ctx, bson.M{"_id": id, "depot": parcel.Depot}, bson.M{"$set": bson.M{"depot": depots[id]}})
		return err
	})
	clitest.Eventually(m, "a hundred swaps", func() bool { return len(calls) == cap(calls) })
	stop()
	m.rollback()
	m.wantNoneSetAside()
	for id, depot := range depots {
		m.wantRows(fmt.Sprint("SELECT depot FROM parcel WHERE id = ", id), fmt.Sprintf("(%d)", depot))
	}
	for id := range int64(40) {
		m.wantRows(fmt.Sprint("SELECT place FROM seat WHERE id = ", id), fmt.Sprintf("(%d)", m.find("seat", bson.M{"_id": id})[0].Lookup("place").AsInt64()))
	}
	m.wantRows("SELECT count(*) FROM parcel", "(1000)")
	m.cli.Must("verify", "--full")
}

func (m *migration) wantNoneSetAside() {
	m.Helper()
	if status := m.cli.Status(); status.Drift > 0 || len(status.WrongVersions) > 0 {
		m.Errorf("%d keys differ, and the wrong versions are %v", status.Drift, status.WrongVersions)
	}
}

func TestAnIDOnTwoShardsBlocksTheRollbackUntilOneIsDeleted(t *testing.T) {
	m := migrate(t, setup{mongo: mongotest.Options{Shards: 2}, file: "mapping: {parcel: {shard_key: [depot]}}\naccept_lost: [parcel_pkey]", schema: `
		CREATE TABLE parcel (id bigint PRIMARY KEY, depot bigint NOT NULL, label text);
		INSERT INTO parcel VALUES (1, 0, 'first'), (2, 0, 'first')`})
	m.cutover()
	parcels := m.app.Collection("parcel")
	twin := func(id int) bson.M {
		for depot := 1; depot < 100; depot++ { // the first's own shard refuses it
			document := bson.M{"_id": id, "depot": depot, "label": "twin"}
			if _, err := parcels.InsertOne(t.Context(), document); err == nil {
				return document
			}
		}
		t.Fatal("no shard takes a twin")
		return nil
	}
	lasting := twin(1)
	m.cli.Refused("several shards", "verify")
	m.cli.Refused("mismatched", "rollback")
	m.cli.Refused("delete all but one", "set-aside", "parcel", "[1]")
	m.did(parcels.DeleteOne(t.Context(), lasting))

	// Replay reads of this one only when it is gone.
	m.cli.Must("pause")
	m.did(parcels.DeleteOne(t.Context(), twin(2)))
	m.set("parcel", 2, bson.M{"label": "kept"})
	m.cli.Must("resume")
	m.rollback()
	m.wantRows("SELECT * FROM parcel ORDER BY id", "(1,0,first) (2,0,kept)")
}
