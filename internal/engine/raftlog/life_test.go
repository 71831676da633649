package raftlog

import (
	"errors"
	"slices"
	"testing"
)

func TestDiskFromAnEarlierLifeIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.write("first life")
	c.converge()
	c.killAll()
	putBack := c.backUp(1)
	for place := range c.nodes {
		c.wipe(place)
	}
	c.startAll()
	c.write("second life")
	c.converge()

	c.kill(1)
	putBack()
	c.start(1)
	if err := c.failure(1); !errors.Is(err, errOtherLife) {
		t.Fatalf("the replica ended with %v", err)
	}
	c.wipe(1)
	c.start(1)
	if entries := c.converge(); slices.Contains(entries, "first life") || !slices.Contains(entries, "second life") {
		t.Fatalf("the log holds %q", entries)
	}
}

func TestOnlyAnOutnumberedLifeGivesWay(t *testing.T) {
	const a, b, c = 1<<lifeShift + 1, 2<<lifeShift + 1, 3<<lifeShift + 1
	for terms, want := range map[[3]uint64]error{
		{0, 0, 0}: nil, {a, a + 5, 0}: nil, {0, 0, b}: nil,
		{a, b, b + 1}: errOtherLife,
		{b, a, b}:     errMixedLives, {a, b, 0}: errMixedLives, {0, a, b}: errMixedLives, {a, b, c}: errMixedLives,
	} {
		if err := checkLives(terms[0], terms[1:]); !errors.Is(err, want) {
			t.Errorf("terms %x: %v, want %v", terms, err, want)
		}
	}
}
