package realdb

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
)

func TestAlwaysIdentityGetsOneAnswerOnBothSides(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE pay (id int PRIMARY KEY, n int GENERATED ALWAYS AS IDENTITY); INSERT INTO pay VALUES (1);
		CREATE TABLE fee (id int PRIMARY KEY, n int GENERATED ALWAYS AS IDENTITY, note text); INSERT INTO fee VALUES (1)`})
	ask := func(newID int) {
		for _, table := range []string{"pay", "fee"} {
			m.expectReply(`"code":"invalid"`, gatewayOp("update", table, 1, `"n": 7`))
			m.expectReply(`"code":"invalid"`, gatewayOp("add", table, 1, `"n": 7`))
			m.expectReply(`"n":1`, gatewayOp("put", table, 1, `"n": 7`))
			m.expectReply(`"n":70`, gatewayOp("put", table, newID, `"n": 70`))
		}
	}
	m.awaitReply(`"side":"source"`, gatewayOp("get", "pay", 1, ""))
	ask(2)
	m.cutover()
	ask(3)
	m.rollback()
	m.cli.Must("verify", "--full")
}

func TestNumberReadsTheSameOnceItsColumnHasNoScale(t *testing.T) {
	const padded = `"bal":"5.00","fees":["0.50",null]`
	m := migrate(t, setup{schema: "CREATE TABLE acct (id int PRIMARY KEY, bal numeric(10,2), fees numeric(4,2)[])"})
	m.cutover()
	get := gatewayOp("get", "acct", 1, "")
	m.insert("acct", bson.M{"_id": 1, "bal": 5, "fees": bson.A{0.5, nil}})
	m.awaitTrue("EXISTS (SELECT FROM acct)")
	m.expectReply(padded, get)
	stop := m.repeat(func(ctx context.Context, n int) error { // all through the change
		_, err := m.app.Collection("acct").InsertOne(ctx, bson.M{"_id": 10 + n, "bal": 7})
		return err
	})
	m.followed(func() { m.sql("ALTER TABLE acct ALTER bal TYPE numeric, ALTER fees TYPE numeric[]") })
	m.awaitReply(`"bal":"1.234"`, gatewayOp("put", "acct", 2, `"bal": "1.234"`)) // the gateway has the new definition
	stop()
	m.expectReply(padded, get)
	m.insert("acct", bson.M{"_id": 3, "bal": 5})
	m.rollback()
	m.wantRows("SELECT string_agg(bal::text, ' ' ORDER BY id) FROM acct WHERE id < 10", `("5.00 1.234 5")`)
	m.cli.Must("verify", "--full")
}

func TestDriversNumberIsMendedWhenItsColumnLosesItsScaleAfterARollback(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id int PRIMARY KEY, bal numeric(10,2))"})
	m.cutover()
	m.insert("acct", bson.M{"_id": 1, "bal": 5})
	m.rollback()
	m.followed(func() { m.sql("ALTER TABLE acct ALTER bal TYPE numeric") })
	m.cutover()
	m.awaitReply(`"bal":"1.234"`, gatewayOp("put", "acct", 2, `"bal": "1.234"`)) // the gateway has the new definition
	m.expectReply(`"bal":"5.00"`, gatewayOp("get", "acct", 1, ""))
}

// incompressible returns 4,000 characters, which no index takes.
func incompressible() string {
	noise := make([]byte, 3000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	return base64.StdEncoding.EncodeToString(noise)
}

func TestTextTooLongForAnIndexGetsOneAnswerOnBothSides(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE pay (id int PRIMARY KEY, note text, a text, b text, mail text, gone bool, tags text[], doc jsonb, free text);
		CREATE INDEX ON pay (note); CREATE INDEX ON pay (a, b); CREATE INDEX ON pay (lower(mail)) WHERE gone IS NULL;
		CREATE INDEX ON pay USING gin (tags); CREATE INDEX ON pay ((doc ->> 'ref')); CREATE TABLE named (k text PRIMARY KEY)`})
	long := incompressible()
	const refused, taken = "54000", `"results"`
	ask := func(id int) {
		for _, c := range [][3]string{
			{"put", `"note": "LONG"`, refused}, {"put", `"note": "` + strings.Repeat("ab", 20000) + `"`, taken}, {"put", `"free": "LONG"`, taken},
			{"update", `"note": "LONG"`, refused}, {"update", `"a": "` + long[:1800] + `"`, taken}, {"update", `"b": "` + long[1800:3600] + `"`, refused},
			{"put", `"mail": "LONG"`, refused}, {"put", `"mail": "LONG", "gone": true`, taken}, {"update", `"mail": "LONGx"`, taken}, {"update", `"gone": null`, refused},
			{"put", `"tags": ["LONG"]`, refused}, {"put", `"tags": ["` + long[:1800] + `", "` + long[1800:3600] + `"]`, taken},
			{"put", `"doc": "{\"ref\": \"LONG\"}"`, refused}, {"put", `"doc": "{\"ref\": 1, \"body\": \"LONG\"}"`, taken},
		} {
			m.expectReply(c[2], gatewayOp(c[0], "pay", id, strings.ReplaceAll(c[1], "LONG", long)))
		}
		m.expectReply(refused, fmt.Sprintf(`{"op": "put", "table": "named", "key": [%q]}`, long[:3500]))
	}
	m.awaitReply(`"side":"source"`, gatewayOp("get", "pay", 1, ""))
	ask(1)
	m.cutover()
	ask(2)
	m.rollback()
	m.wantRows("SELECT count(*) FROM pg_class WHERE relname LIKE 'trial%'", "(0)")
}

func TestGatewayTakesANumberForAColumnThatWasJustWidened(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE pay (id int PRIMARY KEY, n int, amount numeric(6,2), memo varchar(3))"})
	m.awaitReply(`"side":"source"`, gatewayOp("put", "pay", 1, `"n": 1`))
	// unfollowed makes a change that the plan has yet to follow, and sends a put that needs it.
	unfollowed := func(change, values, want string) {
		m.onControlNodes((*local.Node).Pause)
		defer m.onControlNodes((*local.Node).Resume)
		put := gatewayOp("put", "pay", 1, values)
		m.expectReply(`"code":"invalid"`, put)
		m.sql("ALTER TABLE pay " + change)
		m.expectReply(want, put)
		m.expectReply(`"code":"invalid"`, gatewayOp("put", "pay", 1, `"n": 1e30`))
	}
	unfollowed("ALTER n TYPE bigint, ALTER amount TYPE numeric, ADD extra int", `"n": 3000000000, "amount": "1.234", "extra": 1`, `"results"`)
	m.awaitSchema()
	m.cutover()
	unfollowed("ALTER memo TYPE varchar(9)", `"memo": "rent"`, `"code":"unavailable"`)
	m.awaitReply(`"memo":"rent"`, gatewayOp("put", "pay", 1, `"memo": "rent"`))
}
