package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// Each change is one transaction, so no look at the catalog can see its middle.
func TestChangeThatIsUndoneUnseenLeavesNoTrace(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE TABLE fee (id int PRIMARY KEY); INSERT INTO fee VALUES (1), (2);
		CREATE TABLE rate (id int PRIMARY KEY, v text); CREATE TABLE next (LIKE rate INCLUDING ALL);
		INSERT INTO rate VALUES (1, 'rate'); INSERT INTO next VALUES (1, 'next');
		CREATE TYPE state AS ENUM ('open', 'paid'); CREATE TABLE inv (id int PRIMARY KEY, s state); INSERT INTO inv VALUES (1, 'open');
		CREATE TABLE pay (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE TABLE pay_a PARTITION OF pay FOR VALUES FROM (0) TO (10)`})
	const swap = "ALTER TABLE rate RENAME TO tmp; ALTER TABLE next RENAME TO rate; ALTER TABLE tmp RENAME TO next;"
	m.sql("ALTER TABLE fee ADD n int; UPDATE fee SET n = 999; ALTER TABLE fee DROP n; ALTER TABLE fee ADD n int")
	m.sql(swap + "UPDATE rate SET v = 'changed';" + swap)
	m.sql("ALTER TYPE state RENAME VALUE 'paid' TO 'settled'; UPDATE inv SET s = 'settled'; ALTER TYPE state RENAME VALUE 'settled' TO 'paid'")
	m.sql(`CREATE TABLE pay_b PARTITION OF pay FOR VALUES FROM (10) TO (100000); INSERT INTO pay SELECT g, 1 FROM generate_series(10, 20000) g;
		TRUNCATE pay_b; INSERT INTO pay VALUES (11, 7)`)
	m.sql(`BEGIN; INSERT INTO pay VALUES (1, 7); SAVEPOINT s; CREATE TABLE pay_c PARTITION OF pay DEFAULT; INSERT INTO pay VALUES (-1, 1);
		TRUNCATE pay_c; COMMIT`)
	m.awaitDocuments(1, "pay", bson.M{"_id": 1})
	m.awaitSchema()
	m.cutover()
	for collection, filter := range map[string]bson.M{
		"fee": {"n": 999}, "rate": {"v": bson.M{"$ne": "rate"}}, "next": {"v": bson.M{"$ne": "changed"}},
		"inv": {"s": bson.M{"$ne": "paid"}}, "pay": {"n": bson.M{"$ne": 7}},
	} {
		if found := m.find(collection, filter); len(found) > 0 {
			t.Errorf("%s has %d wrong documents, such as %v", collection, len(found), found[0])
		}
	}
	m.proveByTheWayBack()
}
