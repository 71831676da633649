package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestEnumThatGainsManyValuesOrAnotherNameHaltsNothing(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TYPE currency AS ENUM ('EUR');
		CREATE TABLE acct (id int PRIMARY KEY, held currency, taken currency[]); INSERT INTO acct VALUES (1, 'EUR', '{EUR}')`})
	m.followed(func() { m.sql("ALTER TYPE currency RENAME TO unit; UPDATE acct SET taken = '{}'") })
	m.cutover()
	many := []string{"ALTER TYPE unit RENAME TO currency"}
	for i := range 200 {
		many = append(many, fmt.Sprintf("ALTER TYPE currency ADD VALUE 'C%d'", i))
	}
	m.followed(func() { m.sql(strings.Join(many, ";")); m.set("acct", 1, bson.M{"taken": bson.A{"EUR"}}) })
	m.wantSettled()
	m.insert("acct", bson.M{"_id": 2, "held": "C7"})
	m.rollback()
	m.wantRows("TABLE acct ORDER BY id", "(1,EUR,{EUR}) (2,C7,)")
}
