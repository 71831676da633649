package idle

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestCrowdedCoresHaveRoomAgainOnlyAtHalfTheLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var busy, free float64
		r := room{read: func() (float64, float64, error) { return busy, free, nil }}
		for i, second := range []struct {
			busy float64
			room bool
		}{{0.3, true}, {0.8, true}, {0.95, false}, {0.5, false}, {0.4, true}, {0.8, true}} {
			busy, free = busy+second.busy, free+1-second.busy
			if r.enough() != second.room {
				t.Errorf("in second %d, at a load of %v, room is %v", i, second.busy, !second.room)
			}
			time.Sleep(roomInterval)
		}
	})
}

func TestThereIsNoRoomWhereNoCoreIsKnownToBeSpared(t *testing.T) {
	for _, err := range []error{nil, errors.ErrUnsupported} {
		r := room{read: func() (float64, float64, error) { return 0, 0, err }}
		if r.enough() {
			t.Errorf("there is room after reading nothing (%v)", err)
		}
	}
}
