package postgres_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestSkipsAndReservesGoByWhatTheColumnCanHold(t *testing.T) {
	t.Parallel()
	const none = 0
	cases := []struct {
		schema string
		fit    int64
	}{
		{"CREATE TABLE # (id int8 PRIMARY KEY DEFAULT @)", none},
		{"CREATE TABLE # (id int2 PRIMARY KEY DEFAULT @)", 32767},
		{"CREATE TABLE # (id int2 PRIMARY KEY DEFAULT @ * 10)", 3276},
		{"CREATE TABLE # (id numeric(8, 2) PRIMARY KEY DEFAULT @)", 999999},
		{"CREATE TABLE # (id text PRIMARY KEY DEFAULT 'INV-' || @)", none},
		{"CREATE TABLE # (id varchar(8) PRIMARY KEY DEFAULT @ || '-XY')", 99999},
		{"CREATE TABLE # (id char(8) PRIMARY KEY DEFAULT 'INV-' || @)", 9999},
		{"CREATE TABLE # (id text PRIMARY KEY DEFAULT 'INV-' || lpad(@::text, 6, '0'))", 999999},
		{"CREATE TABLE # (id text PRIMARY KEY DEFAULT to_char(now(), 'YYYY-') || to_char(@, 'FM00000'))", 99999},
		{"CREATE TABLE # (id text PRIMARY KEY DEFAULT right('0000' || @, 4))", 9999},
		{"CREATE TABLE # (id text PRIMARY KEY DEFAULT lpad(to_hex(@), 4, '0'))", 65535},
		{"CREATE DOMAIN #_d AS int8 DEFAULT @ CHECK (VALUE < 5000); CREATE TABLE # (id #_d PRIMARY KEY)", 4999},
		{`CREATE TABLE # (id int PRIMARY KEY, "The no" int8 DEFAULT @ CHECK ("The no" BETWEEN 1 AND 7000))`, 7000},
		{"CREATE TABLE # (id int8 PRIMARY KEY DEFAULT @, no text GENERATED ALWAYS AS (lpad(id::text, 5, '0')) STORED, half int8 GENERATED ALWAYS AS (id / 2) STORED)", 100000},
		{"CREATE TABLE # (id int8 PRIMARY KEY DEFAULT @); CREATE TABLE #_lines (id int PRIMARY KEY, of int2 REFERENCES #)", 32767},
		{`CREATE TABLE # (id numeric(4) PRIMARY KEY); CREATE FUNCTION #_fill() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.id := @; RETURN NEW; END$$;
			CREATE TRIGGER fill BEFORE INSERT ON # FOR EACH ROW EXECUTE FUNCTION #_fill()`, 9999},
		{`CREATE TABLE # (id int8 PRIMARY KEY DEFAULT @) PARTITION BY RANGE (id);
			CREATE TABLE #_a PARTITION OF # FOR VALUES FROM (MINVALUE) TO (1000); CREATE TABLE #_b PARTITION OF # FOR VALUES FROM (1000) TO (3000)`, 2999},
		{`CREATE TABLE # (id int8 PRIMARY KEY DEFAULT @) PARTITION BY RANGE (id);
			CREATE TABLE #_a PARTITION OF # FOR VALUES FROM (0) TO (1000); CREATE TABLE #_b PARTITION OF # DEFAULT`, none},
		{`CREATE TABLE # (id int DEFAULT @, till int, PRIMARY KEY (id, till)) PARTITION BY LIST (till);
			CREATE TABLE #_a PARTITION OF # FOR VALUES IN (1) PARTITION BY RANGE (id); CREATE TABLE #_b PARTITION OF #_a FOR VALUES FROM (0) TO (8000)`, 7999},
		// The sequence has outgrown this one, so it says nothing of the numbers to come.
		{"CREATE TABLE # (id int8 PRIMARY KEY DEFAULT @, old numeric(2) DEFAULT @)", none},
	}
	var schema strings.Builder
	for i, c := range cases {
		name := fmt.Sprint("t", i)
		schema.WriteString(strings.NewReplacer("#", name, "@", "nextval('"+name+"_seq')").Replace("CREATE SEQUENCE #_seq START 500;" + c.schema + ";"))
	}
	f := prepared(t, sharedDatabase(t), schema.String())
	f.cutOver()
	for i, c := range cases {
		drawn, err := f.side.Draw(t.Context(), fmt.Sprintf("t%d_seq", i), 1, nil)
		f.ok(err)
		if drawn.Fit == nil {
			drawn.Fit = new(int64(none))
		}
		if *drawn.Fit != c.fit {
			t.Errorf("a draw says that numbers fit up to %d, want %d: %s", *drawn.Fit, c.fit, c.schema)
		}
	}
	f.move(side.Sealed)
	f.ok(f.side.Skip(t.Context(), 1_000_000))
	for i, c := range cases {
		skipped := (c.fit - 500) / 10
		if c.fit == none {
			skipped = 1_000_000
		}
		f.want(fmt.Sprintf("SELECT nextval('t%d_seq')", i), fmt.Sprint(501+skipped))
	}
}

func TestDrawDoesNotWaitForItsTablesLock(t *testing.T) {
	t.Parallel()
	f := prepared(t, sharedDatabase(t), "CREATE TABLE orders (id serial PRIMARY KEY CHECK (id < 5000))")
	f.cutOver()
	f.session(pgtest.Admin).do("BEGIN; LOCK orders")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	drawn, err := f.side.Draw(ctx, "orders_id_seq", 1, nil)
	f.require(err == nil && len(drawn.Spare) == 1 && drawn.FitUnknown, "the draw gave %+v, %v", drawn, err)
}
