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
		kept   int64
		want   int
	}{
		"keeps up":        {func(int) int { return 1 }, 0, never},
		"trails at times": {func(look int) int { return 1 + look%3 }, 0, never},
		"always trails":   {func(int) int { return 2 }, 0, trailingLooks},
		"has stopped":     {func(look int) int { return look + 1 }, 0, lagLooks},
		"has stopped, with much log to read again": {func(look int) int { return look + 1 }, 10 * bytesPerLook, lagLooks + 10},
		"has stopped, with any amount":             {func(look int) int { return look + 1 }, 1 << 40, lagLooks + mostSpareLooks},
	} {
		var gauge lagGauge
		look := 0
		for ; look < never && gauge.judge(pglogrepl.LSN(1000+look-c.behind(look))) == nil; look++ {
			gauge.note(pglogrepl.LSN(1000+look), c.kept)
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
		gauge.note(stopped+1+look, 0)
	}
	if gauge.judgeFor(stopped-1, stopped) == nil {
		t.Error("the reader would wait for it")
	}
}
