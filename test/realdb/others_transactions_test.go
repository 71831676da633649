package realdb

import (
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
)

func TestTransactionInAnotherDatabaseDelaysNoChangeToALiveCollection(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	for _, member := range m.mongo.Sets[0].Members {
		m.did(member.Run(t.Context(), bson.D{{Key: "setParameter", Value: 1}, {Key: "transactionLifetimeLimitSeconds", Value: 3600}}))
	}
	runs := m.admin.Client().Database(fmt.Sprint(m.admin.Name(), "_reports")).Collection("runs")
	m.did(runs.InsertOne(t.Context(), bson.M{}))
	session, err := runs.Database().Client().StartSession()
	m.ok(err)
	defer session.EndSession(t.Context())
	m.ok(session.StartTransaction())
	m.did(runs.InsertOne(mongo.NewSessionContext(t.Context(), session), bson.M{}))

	m.sql("ALTER TABLE acct ADD tier int NOT NULL DEFAULT 7; CREATE INDEX ON acct (note)")
	m.set("acct", 1, bson.M{"bal": 5})
	m.awaitTrue("bal = 5 FROM acct WHERE id = 1")
	m.awaitIndex("note", true)
	m.ok(session.CommitTransaction(t.Context()))
}
