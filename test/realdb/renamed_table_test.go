package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestRenamedTableKeepsItsExcludedColumnsFromTheTarget(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE TABLE login (id int PRIMARY KEY, name text, hash text);
		CREATE TABLE card (id int PRIMARY KEY, name text, pin text);
		INSERT INTO login VALUES (1, 'a', 'secret'); INSERT INTO card TABLE login`,
		file: "mapping: {login: {columns: {hash: {exclude: true}}}, card: {columns: {pin: {exclude: true}}}}"})
	// One name goes, and the other passes to a new table. A table that only shares a column's name keeps that column.
	m.sql(`ALTER TABLE login RENAME TO member; ALTER TABLE card RENAME TO old_card;
		CREATE TABLE card (LIKE old_card INCLUDING ALL);
		CREATE TABLE map (id int PRIMARY KEY, pin text); INSERT INTO map VALUES (1, 'north')`)
	m.awaitHalt("login")
	m.awaitHalt("card")
	m.awaitDocuments(1, "member", bson.M{})
	m.awaitDocuments(1, "old_card", bson.M{})
	m.cli.Must("recopy", "login", "card")
	m.sql("INSERT INTO member VALUES (2, 'b', 'secret'); INSERT INTO old_card VALUES (2, 'b', 'secret')")
	m.awaitDocuments(1, "map", bson.M{"pin": "north"})
	m.cli.Ready()
	m.cutover()
	for _, name := range []string{"member", "old_card"} {
		if found := m.find(name, bson.M{}); len(found) != 2 || strings.Contains(fmt.Sprint(found), "secret") {
			t.Errorf("%s has %v", name, found)
		}
	}
	m.set("member", 1, bson.M{"name": "c"})
	m.rollback()
	m.wantRows("SELECT * FROM member ORDER BY id", "(1,c,secret) (2,b,secret)")
}
