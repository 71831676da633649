package postgres_test

import (
	"math"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const published = `
	CREATE TABLE shop (id int PRIMARY KEY); INSERT INTO shop VALUES (1), (2);
	CREATE TABLE paid (id int PRIMARY KEY, note varchar(9), shop int REFERENCES shop); CREATE INDEX ON paid (id, note);
	CREATE TABLE seat (id int PRIMARY KEY, place int NOT NULL UNIQUE, note text);
	CREATE TABLE card (id int PRIMARY KEY, holder int, main int); CREATE UNIQUE INDEX ON card ((holder + 0)) WHERE main = 1;
	CREATE TABLE bill (id int PRIMARY KEY, note text, number int GENERATED ALWAYS AS IDENTITY);
	INSERT INTO paid VALUES (1, 'due', 1); INSERT INTO seat SELECT n, n FROM generate_series(1, 200) n;
	INSERT INTO card VALUES (1, 1, 0), (2, 1, 1); INSERT INTO bill VALUES (1, 'due');`

func TestOtherSubscribersSeeAnUpdateAsAnUpdate(t *testing.T) {
	f := parallel(t, published)
	f.admin("CREATE PUBLICATION theirs FOR TABLE shop, paid, seat, card, bill")
	f.admin("CREATE PUBLICATION plain FOR TABLE paid")
	risks, err := f.side.Risks(f.ctx)
	f.ok(err)
	risks = slices.DeleteFunc(risks, func(p side.Problem) bool { return p.Takeover != record.SubscriberTakeover })
	f.require(len(risks) == 1 && risks[0].Lost == "publication.theirs", "only the publication with unique values should be named: %+v", risks)
	f.cutOver()
	theirs := f.session(pgtest.Admin).do("SELECT pg_create_logical_replication_slot('theirs_' || md5(current_database()), 'pgoutput')")
	defer theirs.do("SELECT pg_drop_replication_slot('theirs_' || md5(current_database()))")
	sees := func(want string, changes ...side.Change) {
		t.Helper()
		f.ok(f.apply(changes...))
		f.want(`SELECT coalesce(string_agg(kind || n, ' ' ORDER BY kind), '') FROM (
			SELECT chr(get_byte(data, 0)) AS kind, count(*) AS n FROM pg_logical_slot_get_binary_changes(
				'theirs_' || md5(current_database()), NULL, NULL, 'proto_version', '1', 'publication_names', 'theirs') GROUP BY 1) AS seen
			WHERE kind IN ('I', 'U', 'D')`, want)
	}
	sees("I1 U2", f.put("paid", 1, "paid", 2), f.put("paid", 2, "due", 1), f.put("shop", 1))
	sees("U1", f.put("bill", 1, "paid", 1))
	sees("D1 I1", f.put("bill", 1, "anew", 2))
	// A value is taken before it is given up: by an old row, under a condition, by a new row, and all along a table.
	sees("U2", f.put("card", 1, 1, 1), f.put("card", 2, 1, 0))
	sees("I1 U1", f.put("seat", 0, 200), f.put("seat", 200, 300))
	var renumbered []side.Change
	for id := 1; id < 200; id++ {
		renumbered = append(renumbered, f.put("seat", id, id+1))
	}
	sees("U200", append(renumbered, f.put("seat", 0, 201))...)
	// Only a ring has no order. The rows beside it are still updated.
	sees("D2 I2 U1", f.put("seat", 1, 3), f.put("seat", 2, 2), f.put("seat", 3, 4, "beside"))
	f.want("SELECT string_agg(seat::text, '' ORDER BY id) FROM seat WHERE id < 5", "(0,201,)(1,3,)(2,2,)(3,4,beside)(4,5,)")
}

// A delete and an insert under another spelling of the key reach replay as one write.
func TestReplayedUpdateRespellsItsKey(t *testing.T) {
	f := parallel(t, `
		CREATE TABLE rate (id numeric PRIMARY KEY, place int UNIQUE); INSERT INTO rate VALUES (1.0, 1);
		CREATE TABLE level (id float8 PRIMARY KEY, place int UNIQUE); INSERT INTO level VALUES (0, 1);`)
	f.cutOver()
	level, minusZero := f.table("level"), record.NewRow(record.FloatValue(math.Copysign(0, -1)), record.IntValue(2))
	f.ok(f.apply(side.Change{Kind: side.Put, Table: level, Key: level.AppendKeyOf(nil, minusZero), Row: minusZero}))
	f.want("SELECT level::text FROM level", "(-0,2)")
	f.ok(f.apply(f.put("rate", "1.00", 2)))
	f.want("SELECT rate::text FROM rate", "(1.00,2)")
}
