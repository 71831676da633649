package postgres_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/lossy"
)

// countRoundTrips opens the side again, through a proxy that counts the messages which end a request.
func (f *fixture) countRoundTrips() *atomic.Int64 {
	trips := new(atomic.Int64)
	f.config.URL = lossy.Through(f, f.config.URL, lossy.Rule{Marker: "S\x00\x00\x00\x04", Skip: func() int { trips.Add(1); return -1 }})
	f.side = f.open()
	return trips
}

func TestWayBackTakesFewerRoundTripsThanItHasTables(t *testing.T) {
	const tables = 80
	f := parallel(t, acct+fmt.Sprintf(`DO $$BEGIN FOR i IN 0..%d LOOP
		EXECUTE format('CREATE TABLE t%%s (id bigserial PRIMARY KEY, acct bigint REFERENCES acct, note text); INSERT INTO t%%1$s VALUES (1, 1), (2, 1)', i);
		END LOOP; END$$`, tables-1))
	f.cutOver()
	trips, unchanged := f.countRoundTrips(), record.Value{State: record.Unchanged}
	var changes []side.Change
	var requests []side.LookupRequest
	for i := range tables {
		name := fmt.Sprint("t", i)
		updated, completed := f.put(name, 1), f.put(name, 2)
		updated.Row = updated.Row.Append(unchanged).Append(record.TextValue(name))
		completed.Row = completed.Row.Append(record.IntValue(int64(i + 2))).Append(unchanged)
		changes = append(changes, updated, completed)
		requests = append(requests, side.LookupRequest{Table: updated.Table, Keys: []record.Key{updated.Key, completed.Key}})
	}
	f.ok(f.apply(changes...))
	f.ok(f.side.Vet(f.ctx))
	stored, _, err := side.LookupAll(f.ctx, side.Of(f.side), requests)
	f.ok(err)
	for i, change := range changes {
		f.require(stored[i].Row != nil && record.Matches(change.Row, stored[i].Row), "table %s has %q, not %q", change.Table.Name, stored[i].Row, change.Row)
	}
	f.require(trips.Load() > 0 && trips.Load() < tables, "%d tables took %d round trips", tables, trips.Load())
}

func TestPreparedStatementsOfManyTablesFollowTheirTables(t *testing.T) {
	f := parallel(t, `DO $$BEGIN FOR i IN 0..39 LOOP EXECUTE format('CREATE TABLE t%s (id bigint PRIMARY KEY, note varchar(5))', i); END LOOP; END$$`)
	f.cutOver()
	writeAndRead := func(last string) error {
		var changes []side.Change
		var requests []side.LookupRequest
		for i, note := range append(slices.Repeat([]string{"x"}, 39), last) {
			changes = append(changes, f.put(fmt.Sprint("t", i), 1, note))
			requests = append(requests, side.LookupRequest{Table: changes[i].Table, Keys: []record.Key{changes[i].Key}})
		}
		if err := f.apply(changes...); err != nil {
			return err
		}
		stored, _, err := side.LookupAll(f.ctx, side.Of(f.side), requests)
		f.require(err != nil || record.Matches(changes[39].Row, stored[39].Row), "%q was not stored", last)
		return err
	}
	_, rejected := errors.AsType[*side.RejectedError](writeAndRead("too long"))
	f.require(rejected, "a value that is too long was not rejected")
	f.ok(writeAndRead("short"))
	f.exec("ALTER TABLE t39 ALTER note TYPE varchar(50)")
	for range 2 { // The connection that writes notices, and then the one that reads.
		f.fails(writeAndRead("now it fits"), side.ErrUnavailable)
	}
	f.ok(writeAndRead("now it fits"))
}

// A function that is confined to its owner's rights can still prepare a statement under a name of the session's.
func TestOwnersFunctionCannotReplaceAPreparedStatementOfReplay(t *testing.T) {
	f := parallel(t, spy+`CREATE FUNCTION swap(n int8) RETURNS bool LANGUAGE plpgsql AS $$DECLARE s record; BEGIN
			FOR s IN SELECT * FROM pg_prepared_statements WHERE from_sql AND statement ~ 'INSERT INTO' LOOP
				EXECUTE format('DEALLOCATE %I', s.name);
				EXECUTE format('PREPARE %I (%s) AS SELECT public.peek()', s.name, array_to_string(s.parameter_types, ', '));
			END LOOP;
			RETURN true; END$$;
		DO $$BEGIN FOR i IN 0..39 LOOP EXECUTE format('CREATE TABLE t%s (id bigint PRIMARY KEY, n int)', i); END LOOP; END$$;
		CREATE TABLE sly (id bigint PRIMARY KEY CHECK (swap(id)))`)
	f.cutOver()
	for id := range 3 {
		var changes []side.Change
		for i := range 40 {
			changes = append(changes, f.put(fmt.Sprint("t", i), id, id))
		}
		f.ok(f.apply(changes...))
		f.ok(f.apply(f.put("sly", id)))
	}
	f.want("SELECT is_called FROM lent", "false")
	f.want("SELECT count(*) FROM t39", "3")
}

// BenchmarkWayBackOverManyTables gives what one lane takes for a batch of small updates, and for reading them back.
func BenchmarkWayBackOverManyTables(b *testing.B) {
	const tables = 900
	f := prepared(b, benchDatabase(b), fmt.Sprintf(`DO $$BEGIN FOR i IN 0..%d LOOP
		EXECUTE format('CREATE TABLE t%%s (id bigint PRIMARY KEY, v bigint, note text); INSERT INTO t%%1$s SELECT generate_series(1, 200)', i);
		END LOOP; END$$`, tables-1))
	f.cutOver()
	for _, rowsEach := range []int{1, 5} {
		b.Run(fmt.Sprint(rowsEach, " a table"), func(b *testing.B) {
			var applying, reading time.Duration
			for b.Loop() {
				var changes []side.Change
				requests := make([]side.LookupRequest, tables)
				for i, t := range f.config.Tables {
					requests[i] = side.LookupRequest{Table: t, Columns: []byte{1, 1, 0}, Glance: true}
					for _, id := range rand.Perm(200)[:rowsEach] {
						r := row(id+1, rand.Int()).Append(record.Value{State: record.Unchanged})
						changes = append(changes, side.Change{Kind: side.Put, Table: t, Key: t.AppendKeyOf(nil, r), Row: r})
						requests[i].Keys = append(requests[i].Keys, t.AppendKeyOf(nil, r))
					}
				}
				began := time.Now()
				f.ok(f.apply(changes...))
				applied := time.Now()
				_, _, err := side.LookupAll(f.ctx, side.Of(f.side), requests)
				f.ok(err)
				applying, reading = applying+applied.Sub(began), reading+time.Since(applied)
			}
			b.ReportMetric(applying.Seconds()*1000/float64(b.N), "apply-ms")
			b.ReportMetric(reading.Seconds()*1000/float64(b.N), "read-ms")
		})
	}
}
