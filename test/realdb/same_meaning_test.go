package realdb

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestRecopyRefusesAChangeOfMeaningUntilItIsUndone(t *testing.T) {
	// Each table has its own change, the words of its refusal, and what undoes it.
	changes := map[string][3]string{
		"binary_json": {"ALTER TABLE %s ALTER meta TYPE jsonb", `"meta" as json`, "ALTER TABLE %s ALTER meta TYPE json"},
		"converted":   {"ALTER TABLE %s ALTER amt TYPE numeric(12, 2) USING amt / 100.0", `differ in column "amt"`, "ALTER TABLE %s ALTER amt TYPE int"},
		"rounded": {"ALTER TABLE %s ALTER fee TYPE numeric(9, 0), ALTER amt TYPE bigint", `"fee" as numeric(9,2)`,
			"ALTER TABLE %s ALTER fee TYPE numeric(9, 2)"},
		"rekeyed": {"ALTER TABLE %s DROP CONSTRAINT rekeyed_pkey, ADD PRIMARY KEY (id)", "its key has changed",
			"ALTER TABLE %s DROP CONSTRAINT rekeyed_pkey, ADD PRIMARY KEY (id, seq)"},
		"key_renamed": {"ALTER TABLE %s RENAME seq TO line", `key column "seq"`, "ALTER TABLE %s RENAME line TO seq"},
		"drawn":       {"ALTER TABLE %s ADD uid uuid NOT NULL DEFAULT gen_random_uuid()", "different values", "ALTER TABLE %s DROP uid"},
		"relabeled": {"ALTER TYPE %s_state RENAME VALUE 'open' TO 'due'", `differ in column "state"`,
			"ALTER TYPE %s_state RENAME VALUE 'due' TO 'open'"},
		"trimmed": {"ALTER TABLE %s ALTER note TYPE varchar(1) USING left(note, 1)", `differ in column "note"`, "ALTER TABLE %s ALTER note TYPE varchar(9)"},
		"swapped": {swapLabels, `differ in column "state"`, swapLabels},
	}
	names, schema, mapping := slices.Sorted(maps.Keys(changes)), "", ""
	for _, name := range names {
		schema += fmt.Sprintf(`CREATE TYPE %[1]s_state AS ENUM ('open', 'paid');
			CREATE TABLE %[1]s (id int, seq int, meta json, amt int, fee numeric(9, 2), state %[1]s_state, pin text, note varchar(9), PRIMARY KEY (id, seq));
			INSERT INTO %[1]s SELECT g, 1, '{"a": 1}', 150, 1.25, 'open', 'secret', 'long' FROM generate_series(1, 3) g;`, name)
		mapping += name + ": {columns: {pin: {exclude: true}}}, "
	}
	m := migrate(t, setup{schema: schema, file: "mapping: {" + mapping + "}"})
	m.cutover()
	for name, change := range changes {
		m.asAdmin(fmt.Sprintf(change[0], name))
	}
	for name, change := range changes {
		m.awaitHalt(name)
		m.cli.Refused(change[1], "recopy", name, "--reuse-fields")
		m.did(m.app.Collection(name).UpdateOne(t.Context(), bson.M{"_id.id": 3}, bson.M{"$set": bson.M{"amt": 7, "state": "paid"}}))
	}
	m.cli.Refused("undo the change", "recopy")
	m.cli.Refused("its key has changed", "recopy", "rekeyed", "--as-stored")
	for name, change := range changes {
		m.asAdmin(fmt.Sprintf(change[2], name))
	}
	// The undoing has rewritten these tables again, and has not brought their values back.
	converted := []string{"converted", "rounded", "trimmed"}
	for _, name := range converted {
		m.cli.Refused("--as-stored", "recopy", name)
	}
	m.cli.Must(append([]string{"recopy", "--as-stored"}, converted...)...)
	m.cli.Must(append([]string{"recopy"}, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(converted, name) })...)...)
	m.rollback()
	for _, name := range names {
		m.wantRows("SELECT id, meta->>'a', amt, fee, state, pin, note FROM "+name+" ORDER BY id",
			"(1,1,150,1.25,open,secret,long) (2,1,150,1.25,open,secret,long) (3,1,7,1.25,paid,secret,long)")
	}
}

const swapLabels = `ALTER TYPE %[1]s_state RENAME VALUE 'open' TO 'x'; ALTER TYPE %[1]s_state RENAME VALUE 'paid' TO 'open';
	ALTER TYPE %[1]s_state RENAME VALUE 'x' TO 'paid'`

func TestRecopyUnderALiveTargetKeepsWhatItsDocumentsMean(t *testing.T) {
	m := migrate(t, setup{mongo: mongotest.Options{Shards: 2}, schema: `
		CREATE TABLE pay (id int PRIMARY KEY, status text NOT NULL DEFAULT 'pending', memo text, old text, amt int, ref int);
		INSERT INTO pay VALUES (1, 'paid', 'm', 'o', 5, 1);
		CREATE TABLE fee (id int PRIMARY KEY, amt numeric(9, 2)); INSERT INTO fee VALUES (1, 1.5), (2, 2);
		CREATE TABLE usr (id int PRIMARY KEY, email text); INSERT INTO usr VALUES (1, 'a');
		CREATE TABLE hot (id int PRIMARY KEY, n int); INSERT INTO hot VALUES (1, 1);
		CREATE TABLE made (id int PRIMARY KEY, gap int, note text, n int); INSERT INTO made VALUES (1, 0, 'n', 1)`})
	m.cutover()
	m.insert("pay", bson.M{"_id": 2, "amt": 6, "ref": 2})
	m.awaitTrue("count(*) = 2 FROM pay")
	m.asAdmin(`ALTER TABLE pay ALTER status SET DEFAULT 'approved', DROP old; ALTER TABLE pay RENAME memo TO note; CREATE INDEX ON pay (ref);
		ALTER TABLE made DROP gap; ALTER TABLE made RENAME note TO memo`)
	m.awaitSchema()
	m.asAdmin(`SET ROLE payments; ALTER TABLE pay ALTER amt TYPE numeric(12, 2); ALTER TABLE hot ALTER n TYPE numeric;
		ALTER TABLE fee ADD tier int NOT NULL DEFAULT 7, ADD rank int DEFAULT 8, ALTER amt TYPE numeric(18, 4);
		ALTER TABLE usr RENAME email TO billing; ALTER TABLE usr ADD email text;
		DROP TABLE made; CREATE TABLE made (n int, id int PRIMARY KEY)`)
	for _, name := range []string{"pay", "fee", "usr", "hot", "made"} {
		m.awaitHalt(name)
	}
	m.cli.Refused(`column "memo", which the table lacks`, "recopy", "made")
	m.asAdmin("ALTER TABLE made ADD memo text")
	m.cli.Must("recopy", "pay", "fee", "usr", "made")
	// A write since the halt looks like a conversion.
	m.set("hot", 1, bson.M{"n": 2})
	m.cli.Refused("--as-stored", "recopy", "hot")
	m.cli.Must("recopy", "hot", "--as-stored")
	m.awaitSchema()
	m.insert("pay", bson.M{"_id": 3, "memo": "new", "old": "o", "amt": 7, "ref": 3})
	m.set("usr", 1, bson.M{"email_new": "b"})
	m.cli.Must("verify", "--full")
	m.rollback()
	m.wantRows("SELECT id, status, note, amt FROM pay ORDER BY id", "(1,paid,m,5.00) (2,pending,,6.00) (3,pending,new,7.00)")
	m.wantRows("SELECT * FROM fee ORDER BY id", "(1,1.5000,7,8) (2,2.0000,7,8)")
	m.wantRows("SELECT billing, email, hot.n, made.n, memo FROM usr, hot, made", "(a,b,2,1,n)")
	m.awaitBlocker("--field usr.email=FIELD")
	m.cli.Must("recopy", "usr", "--field", "usr.email=email_new")
	m.awaitSchema()
	m.cutover()
	m.wantDocuments(1, "usr", bson.M{"billing": "a", "email_new": "b"})
	m.cli.Must("verify", "--full")
}
