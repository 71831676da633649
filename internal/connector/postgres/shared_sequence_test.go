package postgres_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// What may keep a switch from locking a shared sequence.
var (
	unhindered = func(*fixture) {}
	inUse      = func(f *fixture) { f.session(pgtest.App).do("BEGIN; SELECT nextval('ids')") }
	strangers  = func(f *fixture) { f.admin("ALTER SEQUENCE ids OWNER TO CURRENT_USER; GRANT ALL ON ids TO PUBLIC") }
)

// drawAfterEachLook has another session draw numbers just after each of a switch's looks at their sequence, unless it finds that locked.
func (f *fixture) drawAfterEachLook(draws int) {
	f.admin(fmt.Sprintf(`CREATE EXTENSION dblink; CREATE TABLE live (id int);
		CREATE OR REPLACE FUNCTION _tidemark.last_value(sequence regclass, OUT value bigint) LANGUAGE plpgsql SECURITY DEFINER AS $$BEGIN
			EXECUTE 'SELECT last_value FROM ' || sequence INTO value;
			PERFORM public.dblink_exec('%s', $burst$SET lock_timeout = 1; INSERT INTO live SELECT max(nextval('ids')) FROM generate_series(1, %d)$burst$, false)
			WHERE sequence = 'public.ids'::regclass;
		END$$;
		ALTER FUNCTION _tidemark.last_value OWNER TO CURRENT_USER`, f.url(pgtest.Admin), draws))
}

func rollBackBesideDraws(t *testing.T, hinder func(*fixture), replayed, draws int) error {
	f := parallel(t, "CREATE SEQUENCE ids; CREATE TABLE pay (id int PRIMARY KEY DEFAULT nextval('ids')); INSERT INTO pay DEFAULT VALUES")
	f.cutOver()
	f.ok(f.apply(f.put("pay", replayed)))
	hinder(f)
	f.drawAfterEachLook(draws)
	f.move(side.Sealed, side.Live)
	f.want("SELECT count(*) > 1 FROM live", "true")
	if f.text(fmt.Sprintf("SELECT nextval('ids') > greatest(max(id), %d) FROM live", replayed)) != "true" {
		return errors.New("a number is given twice")
	}
	return nil
}

func TestSequenceThatALiveTableSharesIsNotMovedBack(t *testing.T) {
	if err := rollBackBesideDraws(t, unhindered, 3, 5); err != nil {
		t.Fatal(err)
	}
}

func TestSequenceIsNotMovedBackPastABurstOfDraws(t *testing.T) {
	t.Parallel()
	for name, hinder := range map[string]func(*fixture){"unhindered": unhindered, "in use": inUse, "a stranger's": strangers} {
		for _, replayed := range []int{350, 550} { // which look the burst must follow to pass it
			t.Run(fmt.Sprint(name, " ", replayed), func(t *testing.T) {
				if err := rollBackBesideDraws(t, hinder, replayed, 200); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

func TestSequenceThatIsTooFarBehindToDrawIsNotMovedBack(t *testing.T) {
	if err := rollBackBesideDraws(t, unhindered, 3_500_000, 1_200_000); err != nil {
		t.Fatal(err)
	}
}

func TestSharedSequenceIsLockedAheadOfManyOthers(t *testing.T) {
	amongOthers := func(f *fixture) {
		f.exec("CREATE TABLE outside (id int DEFAULT nextval('ids'))")
		for i := range 40 {
			f.admin(fmt.Sprintf("CREATE SEQUENCE s%d; GRANT ALL ON s%[1]d TO PUBLIC; INSERT INTO _tidemark.sequence_marks VALUES (0, 0, 's%[1]d', 500, 500)", i))
		}
		f.exec("ALTER SEQUENCE ids OWNED BY pay.id")
	}
	if err := rollBackBesideDraws(t, amongOthers, 350, 200); err != nil {
		t.Fatal(err)
	}
}

func TestSequenceThatCanBeNeitherLockedNorDrawnIsNotMovedBack(t *testing.T) {
	if err := rollBackBesideDraws(t, strangers, 3_500_000, 1_200_000); err != nil {
		t.Fatal(err)
	}
}

func TestSequenceThatCannotBeLockedIsDrawnBeforeTheSeal(t *testing.T) {
	f := parallel(t, "CREATE SEQUENCE ids; CREATE TABLE pay (id int8 PRIMARY KEY DEFAULT nextval('ids'))")
	strangers(f)
	f.cutOver()
	refused := func(err error) {
		t.Helper()
		f.require(err != nil && strings.Contains(err.Error(), "ids is too far behind"), "it is not refused as too far: %v", err)
	}
	advance := func(want bool) {
		t.Helper()
		advanced, err := f.side.Advance(f.ctx)
		f.require(err == nil && advanced == want, "Advance gave %v, %v", advanced, err)
	}
	f.ok(f.apply(f.put("pay", 4_200_000)))
	_, err := f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: f.attempt + 1, Step: side.Sealed})
	refused(err)
	advance(true)
	f.want("SELECT last_value FROM ids", "4200000")
	advance(false)

	f.ok(f.apply(f.put("pay", 1<<40)))
	_, err = f.side.Advance(f.ctx)
	refused(err)
	f.admin("ALTER SEQUENCE ids OWNER TO " + pgtest.App)
	advance(true)
	f.move(side.Sealed, side.Live)
	f.want("SELECT nextval('ids') - 1", fmt.Sprint(1<<40))
}

func TestSequenceThatALiveTableWrapsDuringARollbackGoesRoundOnce(t *testing.T) {
	t.Parallel()
	for _, draws := range []int{7, 20} { // which look the wrap follows
		for name, hinder := range map[string]func(*fixture){"unhindered": unhindered, "a stranger's": strangers} {
			t.Run(fmt.Sprint(name, " ", draws), func(t *testing.T) {
				f := parallel(t, "CREATE SEQUENCE ids START 990 MAXVALUE 1000 CYCLE; CREATE TABLE pay (id int PRIMARY KEY DEFAULT nextval('ids')); INSERT INTO pay DEFAULT VALUES")
				f.cutOver()
				f.ok(f.apply(f.put("pay", 991), f.put("pay", 998)))
				hinder(f)
				f.drawAfterEachLook(draws)
				f.move(side.Sealed, side.Live)
				f.want("SELECT nextval('ids') < 100", "true") // the numbers at its end have just been given
			})
		}
	}
}
