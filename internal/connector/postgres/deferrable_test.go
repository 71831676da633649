package postgres_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func (f *fixture) refusedBy(constraint string, err error) {
	f.Helper()
	rejected, ok := errors.AsType[*side.RejectedError](err)
	f.require(ok && len(rejected.Rows) == 1 && rejected.Rows[0].Collides && strings.Contains(rejected.Rows[0].Reason, constraint),
		"got error %v, want one row to be refused by %s", err, constraint)
}

func TestLanesDoNotBothTakeOneValueOfADeferrableConstraint(t *testing.T) {
	f := parallel(t, "CREATE TABLE seat (id int PRIMARY KEY, no int CONSTRAINT seat_no UNIQUE DEFERRABLE INITIALLY DEFERRED); CREATE TABLE gate (id int PRIMARY KEY)")
	f.cutOver()
	start := side.Cursor{Generation: f.attempt}
	f.ok(f.side.SetCursors(f.ctx, 0, side.Cursors{{Index: 1}: start}))
	apply := func(lane int, changes ...side.Change) error {
		batch := side.Batch{Lane: side.Lane{Index: lane}, From: start, To: start, Changes: changes}
		batch.To.Batches++
		return f.side.Apply(f.ctx, batch)
	}
	// The first lane has made its check, and stands still before its commit for as long as the gate is shut.
	f.admin(`CREATE TABLE shut AS SELECT; GRANT SELECT ON shut TO PUBLIC;
		CREATE FUNCTION pass() RETURNS bool LANGUAGE plpgsql AS 'BEGIN WHILE EXISTS (TABLE public.shut) LOOP PERFORM pg_sleep(0.01); END LOOP; RETURN true; END';
		ALTER TABLE gate ADD CHECK (pass())`)
	first := make(chan error, 1)
	go func() { first <- apply(0, f.put("seat", 1, 7), f.put("gate", 1)) }()
	f.await("SELECT count(*) > 0 FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep'")
	second := apply(1, f.put("seat", 2, 7))
	f.session(pgtest.Admin).do("DELETE FROM shut")
	f.ok(<-first)
	f.fails(second, side.ErrBlocked)
	f.refusedBy("seat_no", apply(1, f.put("seat", 2, 7)))
	f.ok(apply(1, f.put("seat", 2, 8)))
}

func TestDeferrableConstraintsOfAPartitionAreChecked(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, `CREATE TYPE mood AS ENUM ('a', 'b'); CREATE DOMAIN feeling AS mood;
			CREATE FUNCTION span(int, int) RETURNS int4range IMMUTABLE LANGUAGE sql RETURN int4range($1, $2);
			CREATE TABLE booking (id int, year int, c0 text, own int, t int, m feeling, PRIMARY KEY (id, year)) PARTITION BY LIST (year);
			CREATE TABLE past PARTITION OF booking DEFAULT; CREATE TABLE now PARTITION OF booking FOR VALUES IN (27);
			ALTER TABLE now ADD CONSTRAINT one_ref UNIQUE (c0) DEFERRABLE,
				ADD CONSTRAINT no_overlap EXCLUDE USING gist (span(own, t) WITH &&) WHERE (own > 0 OR t > 100) DEFERRABLE;
			INSERT INTO booking VALUES (1, 27, 'A', 1, 10), (1, 26, 'B', 20, 30)`)
		f.cutOver()
		f.refusedBy("one_ref", f.apply(f.put("booking", 2, 27, "A", 20, 30)))
		f.refusedBy("no_overlap", f.apply(f.put("booking", 2, 27, "B", 5, 6)))
		f.ok(f.apply(f.put("booking", 2, 27, "B", 20, 30), f.put("booking", 3, 27, nil, 0, 6), f.put("booking", 4, 27, nil, 0, 6), f.put("booking", 2, 26, "A", 1, 10)))
		f.ok(f.apply(f.put("booking", 1, 27, "B", 20, 30), f.put("booking", 2, 27, "A", 1, 10))) // a swap

		f.exec("ALTER TABLE past ADD CONSTRAINT one_mood UNIQUE NULLS NOT DISTINCT (m, c0) DEFERRABLE")
		f.refusedBy("one_mood", f.apply(f.put("booking", 3, 25, "B")))
		f.ok(f.apply(f.put("booking", 3, 25, "B", nil, nil, "a")))
		f.refusedBy("one_mood", f.apply(f.put("booking", 4, 25, "B", nil, nil, "a")))
	})
}
