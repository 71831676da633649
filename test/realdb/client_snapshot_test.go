package realdb

import (
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestEachClientTakesThePresentFromOneRouterToAnother(t *testing.T) {
	needClients(t)
	m := prepare(t, setup{schema: notesSchema, mongo: mongotest.Options{Shards: 2, CacheGiB: 0.25, FailPoints: true}})
	dir := m.installClients("caller")
	m.start()
	m.cutover()
	m.settle()
	m.cli.Must("finish") // The way back would soon tell both routers of each write.

	// A try gets through only if it reads the present through the busy router, and updates through the quiet one.
	const writeConflict = 112
	busy, quiet := m.mongo.Routers[0], m.mongo.Routers[1]
	for router, command := range map[*mongotest.Process]string{busy: "update", quiet: "find"} {
		m.did(router.Run(t.Context(), bson.D{{Key: "configureFailPoint", Value: "failCommand"}, {Key: "mode", Value: "alwaysOn"}, {Key: "data", Value: bson.M{
			"failCommands": bson.A{command}, "appName": "caller", "errorCode": writeConflict, "errorLabels": bson.A{"TransientTransactionError"},
		}}}))
	}
	all := m.callers(dir, m.cli.Gateways[0], m.pg.URL(pgtest.App), func() string { return m.target.AppURL + "?appName=caller&localThresholdMS=10000" })
	writer := m.connect(m.target.URLThrough(mongotest.AppUser, busy)).Collection("notes")
	for id := 100; id < 130; id++ {
		// Each shard counts its own ticks, so one write alone might not get past the quiet router's time.
		m.did(writer.UpdateMany(t.Context(), bson.M{"_id": bson.M{"$lte": 40}}, bson.M{"$set": bson.M{"words": fmt.Sprint(id)}}))
		m.did(writer.InsertOne(t.Context(), bson.M{"_id": id}))
		all[id%len(all)].make(stepsCall(noteStep(id, "seen")), "done on the target")
	}
	m.wantDocuments(30, "notes", bson.M{"words": "seen"})
}
