package migration_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

func loaded(job uint64, last bool, tables ...string) migration.TablesLoaded {
	return migration.TablesLoaded{ID: job, Tables: tables, Last: last}
}

func TestEachTableIsSweptOnceAsSoonAsItIsLoaded(t *testing.T) {
	s := copying(t)
	s.then(loaded(2, false, "b"))
	s.want([]bool{s.Unsettled()("a"), s.Unsettled()("b"), s.Unfinished()("b")}, []bool{true, false, true})
	s.ignores(loaded(2, false, "b"))
	s.then(loaded(2, true, "a", "b"))
	s.want(s.jobs("a", "b"), "2 copy a b, 3 sweep b, 4 sweep a")
	s.then(migration.JobDone{ID: 2})
	s.want(s.jobs("a", "b"), "3 sweep b, 4 sweep a")
}

func TestATableWhoseSweepTheFirstCopyHeldOffIsSweptAfterIt(t *testing.T) {
	s := copying(t)
	s.then(s.recopy("new"), loaded(3, true, "new"), migration.JobDone{ID: 3}, loaded(2, false, "a"), loaded(2, true, "b"))
	s.want(s.Unsettled()("new"), true)
	s.then(migration.JobDone{ID: 4}, migration.JobDone{ID: 2})
	s.want(s.jobs("a", "b", "new"), "5 sweep a, 6 sweep b, 7 sweep new")
}

func TestEditsOfALoadedTableHaveItSweptAgain(t *testing.T) {
	s := copying(t)
	s.then(loaded(2, true, "a"))
	s.then(migration.Revised{Generation: s.Generation, Revision: migration.Revision{Edits: map[string][]side.Edit{"a": {{From: "x"}}}}})
	s.ignores(loaded(2, true, "a"))
	s.want(s.Unsettled()("a"), true)
	s.then(migration.JobDone{ID: 3}, migration.JobDone{ID: 2, Generation: s.Jobs[0].Generation})
	s.want(s.jobs("a", "b"), "4 sweep a b, 5 sweep a")
}

func TestASweepThatHasBegunDoesNotStandInForAFullVerify(t *testing.T) {
	s := copying(t)
	s.ignores(migration.SweepAsked{Request: "early"})
	s.then(loaded(2, true, "a"), migration.SweepAsked{Request: "late"})
	s.want(s.jobs(), "2 copy, 3 sweep, 4 sweep")
}
