package raftlog

import (
	"errors"
	"math/rand/v2"
)

// A group that loses every disk starts a new life, with a new log. Raft takes two
// entries of the same term and index to be the same, so each life has its own
// terms: their upper half is a random number, which the first replica draws.
const lifeShift = 32

var (
	errOtherLife = errors.New("this disk is from before its group lost every disk and began again; " +
		"save what you need from it, and start the replica with an empty folder")
	errMixedLives = errors.New("the replicas' disks are from different lives of the group")
	errUnborn     = errors.New("the first replica has yet to begin the group")
)

func newLife() uint64 { return (1 + rand.Uint64N(1<<(lifeShift-1))) << lifeShift }

// checkLives compares the term of a replica's last entry with those of its
// peers'. That of an empty log is 0.
func checkLives(own uint64, peers []uint64) error {
	holders := map[uint64]int{}
	for _, term := range append(peers, own) {
		if term != 0 {
			holders[term>>lifeShift]++
		}
	}
	switch {
	case len(holders) <= 1:
		return nil
	case len(holders) == 2 && own != 0 && holders[own>>lifeShift] == 1 && peers[0] != 0 && peers[1] != 0:
		return errOtherLife
	}
	return errMixedLives
}
