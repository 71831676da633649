package postgres_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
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
