package postgres_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestDrawTakesNumbersForGood(t *testing.T) {
	t.Parallel()
	f := prepared(t, sharedDatabase(t), `
		CREATE TABLE replayed (id bigserial PRIMARY KEY);
		CREATE TABLE falling (id int GENERATED ALWAYS AS IDENTITY (INCREMENT -2 CACHE 10) PRIMARY KEY);
		CREATE SEQUENCE "Short" MAXVALUE 2; CREATE TABLE short (id int PRIMARY KEY DEFAULT nextval('"Short"'));
		CREATE SEQUENCE round MAXVALUE 3 CYCLE; CREATE TABLE turns (id int PRIMARY KEY, turn int DEFAULT nextval('round'))`)
	f.exec("CREATE TABLE archive (turn int DEFAULT nextval('round'))")
	f.cutOver()
	f.ok(f.apply(f.put("replayed", 70)))
	counters, err := f.side.LastNumbers(t.Context())
	f.ok(err)
	var lasts []string
	for _, c := range counters {
		lasts = append(lasts, strings.TrimSpace(fmt.Sprintln(c.Sequence, c.Last, c.SharedWith)))
	}
	if slices.Sort(lasts); !slices.Equal(lasts, []string{`"Short" 0`, "falling_id_seq 1", "replayed_id_seq 70", "round 0 archive"}) {
		t.Errorf("the last numbers are %q", lasts)
	}
	for _, c := range []struct {
		sequence string
		after    *int64
		want     string
	}{
		{"replayed_id_seq", nil, "[{71 5}]"}, {"replayed_id_seq", new(int64(9000)), "[{9001 5}]"}, {"replayed_id_seq", new(int64(3)), "[{9006 5}]"},
		{"falling_id_seq", nil, "[{-1 5}]"}, {"falling_id_seq", nil, "[{-21 5}]"},
		{`"Short"`, nil, "[{1 1}]"}, {`"Short"`, nil, "[{2 1}]"}, {`"Short"`, nil, "[]"},
		{"round", nil, "[{1 3} {1 2}]"},
	} {
		if drawn, err := f.side.Draw(t.Context(), c.sequence, 5, c.after); err != nil || fmt.Sprint(drawn.Spare) != c.want {
			t.Errorf("%s gave %v, %v, want %s", c.sequence, drawn.Spare, err, c.want)
		}
	}
	if _, err := f.side.Draw(t.Context(), "_tidemark.bookmark", 1, nil); !errors.Is(err, side.ErrNoSequence) {
		t.Errorf("a draw from Tidemark's own sequence: %v", err)
	}
	f.move(side.Sealed)
	f.want("SELECT nextval('replayed_id_seq')", "9011")
}

func TestClosedSequenceGivesNothingAndRemembersItsLastNumber(t *testing.T) {
	t.Parallel()
	f := prepared(t, sharedDatabase(t), `
		CREATE TABLE replayed (id bigserial PRIMARY KEY); COMMENT ON SEQUENCE replayed_id_seq IS 'ours';
		CREATE TABLE falling (id int GENERATED ALWAYS AS IDENTITY (INCREMENT -2 CACHE 10) PRIMARY KEY); INSERT INTO falling DEFAULT VALUES;
		CREATE TABLE unused (id serial PRIMARY KEY); CREATE TABLE called (id serial PRIMARY KEY); CREATE SEQUENCE free`)
	f.exec("CREATE TABLE schema_migrations (version text)")
	f.cutOver()
	f.ok(f.apply(f.put("replayed", 70)))
	want := func(lasts string) []side.Counter {
		f.Helper()
		counters, err := f.side.LastNumbers(t.Context())
		f.ok(err)
		var found []string
		for _, c := range counters {
			found = append(found, strings.TrimSpace(fmt.Sprintln(c.Sequence, c.Last, c.SharedWith)))
		}
		slices.Sort(found)
		f.require(strings.Join(found, "; ") == lasts, "the last numbers are %q", found)
		return counters
	}
	want("called_id_seq 0; falling_id_seq -19; free 0; replayed_id_seq 70; unused_id_seq 0")
	f.exec(`CREATE TABLE archive (id int);
		CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.id := nextval('called_id_seq'); RETURN NEW; END$$;
		CREATE TRIGGER fill BEFORE INSERT ON archive FOR EACH ROW EXECUTE FUNCTION fill()`)
	const shared = "called_id_seq 0 archive; falling_id_seq -19; free 0 archive, for all that can be told; replayed_id_seq 70; unused_id_seq 0"
	for range 2 {
		for _, c := range slices.DeleteFunc(want(shared), func(c side.Counter) bool { return c.SharedWith != "" }) {
			closed, err := f.side.CloseSequence(t.Context(), c)
			f.require(err == nil && closed.Last == c.Last, "%s was closed at %d: %v", c.Sequence, closed.Last, err)
		}
	}
	want(shared)
	f.want("SELECT (nextval('called_id_seq'), nextval('free'))", "(1,1)")
	for _, sequence := range []string{"replayed_id_seq", "falling_id_seq", "unused_id_seq"} {
		f.admin(fmt.Sprintf("DO $$BEGIN RAISE 'it gave %%', nextval('%s'); EXCEPTION WHEN sequence_generator_limit_exceeded THEN END$$", sequence))
		if drawn, err := f.side.Draw(t.Context(), sequence, 1, nil); err != nil || drawn.Spare != nil || drawn.FinishedBy != f.config.Migration {
			t.Errorf("%s gave %v, %v", sequence, drawn.Spare, err)
		}
	}
	f.admin("SELECT _tidemark.reopen_sequences(id) FROM _tidemark.migration")
	f.want("SELECT (nextval('replayed_id_seq'), nextval('falling_id_seq'), nextval('unused_id_seq'), obj_description('replayed_id_seq'::regclass))", "(71,-21,1,ours)")
}

func TestTableThatStaysSharesWhatItsFunctionsAndDomainsDraw(t *testing.T) {
	t.Parallel()
	f := prepared(t, sharedDatabase(t), `CREATE TABLE orders (id serial PRIMARY KEY, a serial, b serial, c serial, d serial)`)
	f.exec(`CREATE FUNCTION "nextA"() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN nextval('ORDERS_A_SEQ'); END$$;
		CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.id := "nextA"(); RETURN NEW; END$$;
		CREATE TABLE by_trigger (id int); CREATE TRIGGER fill BEFORE INSERT ON by_trigger FOR EACH ROW EXECUTE FUNCTION fill();
		CREATE FUNCTION next_b() RETURNS bigint RETURN nextval('orders_b_seq'); CREATE TABLE by_default (id int DEFAULT next_b());
		CREATE DOMAIN numbered AS int DEFAULT nextval('orders_c_seq'); CREATE TABLE by_domain (id numbered);
		CREATE FUNCTION unused() RETURNS bigint RETURN nextval('orders_d_seq')`)
	counters, err := f.side.LastNumbers(t.Context())
	f.ok(err)
	shared := map[string]string{}
	for _, c := range counters {
		shared[c.Sequence] = c.SharedWith
	}
	const want = "map[orders_a_seq:by_trigger orders_b_seq:by_default orders_c_seq:by_domain orders_d_seq: orders_id_seq:]"
	f.require(fmt.Sprint(shared) == want, "the sequences are shared as %v", shared)
	for _, sharer := range []string{"", "by_default"} {
		drawn, err := f.side.Draw(t.Context(), "orders_b_seq", 1, nil)
		f.require(err == nil && drawn.SharedWith == sharer, "a draw names %q, want %q: %v", drawn.SharedWith, sharer, err)
		if sharer == "" {
			f.cutOver()
		}
	}
}

func TestEveryCallOfNextvalCountsAsDrawn(t *testing.T) {
	t.Parallel()
	f := prepared(t, sharedDatabase(t), `CREATE TABLE orders (id serial PRIMARY KEY)`)
	for n := range int64(40) { // which passes the call after which the server has none logged ahead
		f.exec("SELECT nextval('orders_id_seq')")
		counters, err := f.side.LastNumbers(t.Context())
		f.ok(err)
		f.require(*counters[0].Drawn == n+1, "after %d calls it has been drawn to %d", n+1, *counters[0].Drawn)
	}
}

// They cannot be told from numbers that SQL has drawn, and a sequence that may have given some stays open.
func TestNumbersThatACrashSkipsCountAsDrawn(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), `CREATE TABLE orders (id serial PRIMARY KEY); INSERT INTO orders DEFAULT VALUES`)
	f.server.Kill()
	f.ok(f.server.Start(f.ctx))
	counters, err := f.open().LastNumbers(t.Context())
	f.ok(err)
	f.require(counters[0].Last == 33 && *counters[0].Drawn == 33, "it is at %d, and has been drawn to %d", counters[0].Last, *counters[0].Drawn)
}

func TestSequenceIsClosedOnlyUnderItsLock(t *testing.T) {
	t.Parallel()
	f := prepared(t, sharedDatabase(t), "CREATE TABLE held (id serial PRIMARY KEY)")
	f.cutOver()
	holder := f.session(pgtest.App).do("BEGIN; SELECT nextval('held_id_seq')")
	_, err := f.side.CloseSequence(t.Context(), side.Counter{Sequence: "held_id_seq"})
	f.require(err != nil, "the sequence was closed while a transaction could draw from it")
	holder.do("SELECT nextval('held_id_seq'); COMMIT")
	closed, err := f.side.CloseSequence(t.Context(), side.Counter{Sequence: "held_id_seq"})
	f.require(err == nil && closed.Last == 2, "it was closed at %d: %v", closed.Last, err)
	f.admin("SELECT _tidemark.reopen_sequences(id) FROM _tidemark.migration")
	f.want("SELECT nextval('held_id_seq')", "3")
}
