package wal

import (
	"testing"

	"github.com/jackc/pglogrepl"
)

func TestStandbyIsGivenUpForALongLagOrALastingOne(t *testing.T) {
	const never = 100
	for name, c := range map[string]struct {
		// behind is how many looks old the standby's place is.
		behind func(look int) int
		want   int
	}{
		"keeps up":        {func(int) int { return 1 }, never},
		"trails at times": {func(look int) int { return 1 + look%3 }, never},
		"always trails":   {func(int) int { return 2 }, trailingLooks},
		"has stopped":     {func(look int) int { return look + 1 }, lagLooks},
	} {
		var gauge lagGauge
		look := 0
		for ; look < never && gauge.judge(pglogrepl.LSN(1000+look-c.behind(look))) == nil; look++ {
			gauge.note(pglogrepl.LSN(1000 + look))
		}
		if look != c.want {
			t.Errorf("a standby that %s was given up at look %d, want %d", name, look, c.want)
		}
	}
}

func TestStandbyThatHasStoppedIsKeptUntilItsReaderComesNear(t *testing.T) {
	const stopped = 10 * caughtUpBytes
	var gauge lagGauge
	for look := range pglogrepl.LSN(2 * trailingLooks) {
		if err := gauge.judgeFor(stopped/2, stopped); err != nil {
			t.Fatalf("at look %d: %v", look, err)
		}
		gauge.note(stopped + 1 + look)
	}
	if gauge.judgeFor(stopped-1, stopped) == nil {
		t.Error("the reader would wait for it")
	}
}
