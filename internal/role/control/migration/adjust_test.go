package migration_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

func TestAHoldIsBoundedAndItsRenewalIsNoNews(t *testing.T) {
	s := copying(t)
	hold := func(at, length time.Duration) migration.Adjusted {
		return migration.Adjusted{Adjustment: api.Adjustment{Hold: &length}, At: s.Started.Add(at)}
	}
	s.refuses(hold(0, 2*time.Hour), "an hour at most")
	s.refuses(hold(0, -time.Second), "an hour at most")
	for _, step := range []struct {
		at, length time.Duration
		note       string
	}{
		{time.Minute, time.Minute, "held the copy and the proof"},
		{90 * time.Second, time.Minute, ""},
		{100 * time.Second, 0, "lifted the hold"},
		{110 * time.Second, 0, ""},
	} {
		change, err := s.apply(hold(step.at, step.length))
		s.want(err, nil)
		s.State = change.State
		s.want(change.Note, step.note)
		s.want(s.HeldUntil.Sub(s.Started), step.at+step.length)
	}
}

func TestTheTimeToFinishCountsFromWhenItIsSet(t *testing.T) {
	s := copying(t)
	s.then(migration.Adjusted{Adjustment: api.Adjustment{FinishWithin: new(time.Hour)}, At: s.Started.Add(time.Minute)})
	s.want(s.FinishWithin, 61*time.Minute)
	s.refuses(migration.Adjusted{Adjustment: api.Adjustment{FinishWithin: new(-time.Second)}, At: s.Started.Add(time.Minute)}, "negative")
}
