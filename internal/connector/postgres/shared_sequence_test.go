package postgres_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// rollBackBesideDraws has a table outside the migration draw numbers just after each of the switch's looks at their sequence.
func rollBackBesideDraws(t *testing.T, replayed, draws int) error {
	f := parallel(t, "CREATE SEQUENCE ids; CREATE TABLE pay (id int PRIMARY KEY DEFAULT nextval('ids')); INSERT INTO pay DEFAULT VALUES")
	f.cutOver()
	f.ok(f.apply(f.put("pay", replayed)))
	f.admin(fmt.Sprintf(`CREATE TABLE live (id int PRIMARY KEY DEFAULT nextval('ids')); GRANT ALL ON live TO PUBLIC;
		CREATE OR REPLACE FUNCTION _tidemark.last_value(sequence regclass, OUT value bigint) LANGUAGE plpgsql AS $$BEGIN
			SELECT last_value INTO value FROM public.ids;
			INSERT INTO public.live SELECT FROM generate_series(1, %d);
		END$$`, draws))
	f.move(side.Sealed, side.Live)
	if f.text("SELECT nextval('ids') > max(id) FROM live") != "true" {
		return errors.New("a number is given twice")
	}
	return nil
}

func TestSequenceThatALiveTableSharesIsNotMovedBack(t *testing.T) {
	if err := rollBackBesideDraws(t, 3, 5); err != nil {
		t.Fatal(err)
	}
}

func TestSequenceIsNotMovedBackPastABurstOfDraws(t *testing.T) {
	knownbug.Expect(t, "a rollback can move a shared sequence back past a burst of over 100 draws", "given twice", rollBackBesideDraws(t, 350, 200))
}
