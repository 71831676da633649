package realdb

import (
	"context"
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestQuietTablesAreCopiedAgainAndSwitchedUnderWrites(t *testing.T) {
	m := prepare(t, setup{mongo: mongotest.Options{Shards: 2}, schema: `
		DO $$ BEGIN FOR i IN 0..109 LOOP
			EXECUTE format('CREATE TABLE t%s (id bigint PRIMARY KEY, n bigint); INSERT INTO t%1$s SELECT g, 0 FROM generate_series(0, 199) g', i);
		END LOOP; END $$`})
	m.ok(m.target.GrantZones(t.Context()))
	for _, router := range m.mongo.Routers {
		m.did(router.Run(t.Context(), bson.D{{Key: "invalidateUserCache", Value: 1}}))
	}
	m.start()
	stop := m.keepWriting("UPDATE t5 SET n = n + 1 WHERE id % 4 = # % 4", "INSERT INTO t5 VALUES (1000 + #, 0)", "DELETE FROM t5 WHERE id = 990 + # AND # % 2 = 0 AND # > 10",
		`DO $$ BEGIN FOR i IN 6..109 LOOP EXECUTE format('UPDATE t%s SET n = n + 1 WHERE id = # %% 200', i); END LOOP; END $$`)
	m.cli.Ready()
	m.cli.Must("recopy", "t5")
	m.cli.Ready()
	m.cli.Must("verify")
	t.Log(stop(), "rounds")
	m.cutover()
	m.wantNoneSetAside()
	stop = m.repeat(func(ctx context.Context, n int) error {
		_, err := m.app.Collection(fmt.Sprint("t", n%110)).UpdateMany(ctx, bson.M{"_id": bson.M{"$lt": 20}}, bson.M{"$inc": bson.M{"n": 1}})
		return err
	})
	m.awaitLooks(3)
	t.Log(stop(), "updates")
	m.rollback()
	m.wantNoneSetAside()
	m.cli.Must("verify", "--full")
	chunks, err := m.mongo.Admin.Database("config").Collection("chunks").CountDocuments(t.Context(), bson.M{"min._id": bson.MinKey{}, "max._id": bson.MaxKey{}})
	t.Log(chunks, "collections of one chunk", err)
}
