package api

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestLongCallOutlivesTheLeaderThatAnotherNodeNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost := time.Now().Add(time.Minute)
		elected := lost.Add(2 * time.Second)
		err := NewClient(nil, []string{"follower", "leader"}).onLeader(t.Context(), func(address string) error {
			switch {
			case address == "leader":
				time.Sleep(time.Until(lost))
				return io.EOF
			case time.Now().Before(elected):
				return &NotLeader{Leader: "leader"}
			}
			return nil
		})
		if err != nil {
			t.Error(err)
		}
	})
}

func TestSearchAmongSlowNodesEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tries := 0
		err := NewClient(nil, []string{"a", "b"}).onLeader(t.Context(), func(string) error {
			if tries++; tries > 10 {
				return nil
			}
			time.Sleep(time.Minute)
			return errAsleep
		})
		if !errors.Is(err, errAsleep) {
			t.Errorf("after %d tries, got %v", tries, err)
		}
	})
}
