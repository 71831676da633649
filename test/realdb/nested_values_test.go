package realdb

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestEmbeddedRuleJudgesLongDecimals(t *testing.T) {
	long := strings.Repeat("7", 36)
	m := prepare(t, setup{file: "mapping: {hold: {embed: {in: acct}}, rate: {embed: {in: acct}}}", schema: `
		CREATE TABLE acct (id int PRIMARY KEY); INSERT INTO acct VALUES (1);
		CREATE TABLE hold (acct int REFERENCES acct, n int, asset text NOT NULL, amount numeric(78,0) NOT NULL, PRIMARY KEY (acct, n));
		CREATE UNIQUE INDEX one_open ON hold (acct, asset) WHERE amount > 0;
		INSERT INTO hold VALUES (1, 1, 'gold', 5), (1, 2, 'gold', -` + long + `), (1, 3, 'tin', ` + long + `);
		CREATE TABLE rate (acct int REFERENCES acct, n int, a numeric, b numeric, PRIMARY KEY (acct, n), CONSTRAINT a_once UNIQUE (acct, a), CONSTRAINT b_once UNIQUE (acct, b));
		INSERT INTO rate VALUES (1, 1, 1.5, 1.5` + strings.Repeat("0", 40) + ")"})
	m.start()
	m.awaitBlocker(`the index "b_once" cannot be built`)
	m.cli.Must("waive", "b_once")
	m.cli.Ready()
	m.cutover()
	insert := func(table, values string) string {
		return `{"op": "insert", "table": "` + table + `", "key": [1, 4], "values": {` + values + `}}`
	}
	m.expectReply("validator refuses", insert("hold", `"asset": "gold", "amount": "`+long+`"`))
	m.expectReply("validator refuses", insert("hold", `"asset": "tin", "amount": "1"`))
	m.expectReply("validator refuses", insert("rate", `"a": "1.5`+strings.Repeat("0", 40)+`"`))
	m.expectReply(fromTarget, insert("hold", `"asset": "tin", "amount": "-`+long+`"`))
	m.rollback()
	m.wantRows("SELECT count(*) FROM hold", "(4)")
}

func TestWhatNoJSONOrArrayHoldsIsRefusedAtOnce(t *testing.T) {
	const levels = 8 // the most that a family may have, which makes the deepest validator
	s, parent := setup{file: "mapping:\n", schema: "CREATE TABLE acct (id int PRIMARY KEY, j jsonb, js jsonb[], a int[]);"}, "acct"
	for level := range levels {
		name := fmt.Sprint("part", level)
		s.schema += fmt.Sprintf("CREATE TABLE %s (id int PRIMARY KEY REFERENCES %s%s);", name, parent, map[bool]string{true: ", j jsonb, a int[]"}[level == levels-1])
		s.file, parent = s.file+fmt.Sprintf("  %s: {embed: {in: %s, field: part}}\n", name, parent), name
	}
	within := func(fields bson.M) bson.M {
		for range levels {
			fields = bson.M{"part": bson.A{fields}}
		}
		return fields
	}
	m := migrate(t, s)
	m.cutover()
	accounts, now := m.app.Collection("acct"), time.Now()
	deep := func(v any) any {
		for range 4 {
			v = bson.M{"x": 1, "in": bson.A{nil, v}}
		}
		return v
	}
	for _, alien := range []any{now, bson.NewObjectID(), math.NaN(), math.Inf(1), decimal(m, "NaN"), bson.Regex{Pattern: "x"}} {
		for _, fields := range []bson.M{{"j": bson.M{"v": alien}}, {"j": deep(alien)}, {"js": bson.A{alien}}, within(bson.M{"j": deep(alien)})} {
			fields["_id"] = 1
			m.wantInvalid("only what JSON has")(accounts.InsertOne(t.Context(), fields))
		}
	}
	for _, ragged := range []bson.A{{1, bson.A{2}}, {bson.A{1}, bson.A{2, 3}}, {bson.A{}}, {bson.A{1}, nil}, {bson.A{bson.A{1}}, bson.A{bson.A{2, 3}}}} {
		for _, fields := range []bson.M{{"a": ragged}, {"js": ragged}, {"a": bson.M{"lower_bounds": bson.A{0, 0}, "values": ragged}}, within(bson.M{"a": ragged})} {
			fields["_id"] = 1
			m.wantInvalid("one length")(accounts.InsertOne(t.Context(), fields))
		}
	}
	json := deep(bson.A{"s", true, 1.5, int64(1), decimal(m, "1E+400"), bson.M{}, bson.A{}})
	square := bson.A{bson.A{1, nil}, bson.A{3, 4}}
	m.insert("acct", bson.M{"_id": 1, "j": json, "js": bson.A{json}, "a": square, "part": within(bson.M{"j": json, "a": bson.A{}})["part"]}, bson.M{"_id": 2, "j": 1, "js": square})
	m.rollback()
	m.wantRows("SELECT count(*) FROM acct", "(2)")
}

func TestWordIndexBehindAnotherColumnIsNamed(t *testing.T) {
	m := prepare(t, setup{schema: `CREATE TABLE acct (id int PRIMARY KEY, tags text[], kinds text[], name text);
		CREATE INDEX by_word ON acct USING gin (tags, to_tsvector('simple', name)); CREATE INDEX by_both ON acct USING gin (tags, kinds)`})
	for file, named := range map[string]bool{"": true, "mapping: {acct: {indexes: [{keys: [tags]}]}}": true, "mapping: {acct: {indexes: [{keys: [name]}]}}": false} {
		m.fileLines = file
		if text := m.cli.Must("check", "-f", m.file()); strings.Contains(text, "by_word") != named || strings.Contains(text, "by_both") {
			t.Errorf("with %q check says:\n%s", file, text)
		}
	}
}
