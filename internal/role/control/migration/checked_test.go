package migration

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestChecksHoldOnlyForTheStateThatTheyWereMadeIn(t *testing.T) {
	state := &plan.State{Stage: plan.Running, Live: side.Target, Generation: 5, LastJob: 3}
	for _, stale := range []AsChecked{{4, 3, Finished{}}, {5, 2, Finished{}}} {
		if _, err := Apply(state, stale); !errors.Is(err, ErrOvertaken) {
			t.Errorf("%+v gave %v", stale, err)
		}
	}
	if change, err := Apply(state, AsChecked{5, 3, Finished{}}); err != nil || change.Stage != plan.Ending {
		t.Errorf("current checks gave %+v, %v", change, err)
	}
}
