package realdb

import (
	"fmt"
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

func TestDroppedNameThatIsUsedForAMomentLosesNoValue(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE renamed (id int PRIMARY KEY, n int, old int, bal bigint); INSERT INTO renamed VALUES (1, 0, 5, 500);
		CREATE TABLE added (LIKE renamed INCLUDING ALL); INSERT INTO added TABLE renamed`})
	m.cli.Ready()
	m.sql("UPDATE added SET n = 1; ALTER TABLE renamed DROP old; ALTER TABLE added DROP old")
	m.settle()
	m.sql("ALTER TABLE renamed RENAME bal TO old; UPDATE renamed SET n = 1; ALTER TABLE renamed RENAME old TO bal")
	m.sql("ALTER TABLE added ADD old bigint; UPDATE added SET old = 700; ALTER TABLE added RENAME old TO fee")
	m.awaitSchema()
	m.cutover()
	if found := append(m.find("renamed", bson.M{"bal": 500, "n": 1}), m.find("added", bson.M{"fee": 700})...); len(found) != 2 {
		t.Errorf("only these documents have their values: %v", found)
	}
}

func TestKeyThatIsGoneForAMomentLosesNoRow(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE loaded (id int PRIMARY KEY); CREATE TABLE shifted (id int PRIMARY KEY);
		INSERT INTO loaded VALUES (1), (2), (3); INSERT INTO shifted TABLE loaded;
		ALTER TABLE loaded REPLICA IDENTITY FULL; ALTER TABLE shifted REPLICA IDENTITY FULL`})
	m.settle()
	changes := map[string]string{
		"loaded":  "INSERT INTO loaded VALUES (2), (3); DELETE FROM loaded a USING loaded b WHERE a.id = b.id AND a.ctid > b.ctid",
		"shifted": "UPDATE shifted SET id = id + 1",
	}
	for table, change := range changes {
		m.sql(fmt.Sprintf("ALTER TABLE %s DROP CONSTRAINT %[1]s_pkey; %s; ALTER TABLE %[1]s ADD PRIMARY KEY (id)", table, change))
	}
	m.cutover()
	for table := range changes {
		if found := m.find(table, bson.M{}); len(found) != 3 {
			t.Errorf("of its three rows %s has %v", table, found)
		}
	}
}

func TestTableThatIsAPartitionForAMomentLosesNoWrite(t *testing.T) {
	m := migrate(t, setup{schema: jobsTable + `CREATE TABLE whole (LIKE jobs INCLUDING ALL) PARTITION BY RANGE (id);
		CREATE TABLE parted (LIKE jobs INCLUDING ALL) PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF parted DEFAULT; INSERT INTO parted TABLE jobs`})
	for round, table := range []string{"jobs", "jobs", "parted"} {
		m.settle()
		m.sql(fmt.Sprintf("ALTER TABLE whole ATTACH PARTITION %s DEFAULT; UPDATE %[1]s SET n = %d; ALTER TABLE whole DETACH PARTITION %[1]s", table, round+1))
		m.awaitDocuments(2, table, bson.M{"n": round + 1})
	}
	m.cutover()
	m.awaitDocuments(0, "whole", bson.M{})
}
