package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
)

const (
	// repeatReadTicks is how long a round waits before it takes its request for lost.
	repeatReadTicks = 4
	// failReadTicks ends the round of a follower that hears its leader but is not heard.
	failReadTicks = 3 * electionTicks
)

var errUnheard = errors.New("the leader does not answer this replica")

// startRead begins the next round, if there is one and the last has ended.
func (s *session) startRead() {
	if s.read != nil {
		return
	}
	s.mu.Lock()
	s.read, s.nextRead = s.nextRead, nil
	s.mu.Unlock()
	if s.read != nil {
		// The tag is random so that no answer to an earlier run can match it.
		s.readTag = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.boot), rand.Uint64())
		s.readTick = s.ticks
		s.node.ReadIndex(s.readTag)
	}
}

func (s *session) repeatRead() {
	switch waited := s.ticks - s.readTick; {
	case s.read == nil:
	case waited >= failReadTicks:
		s.mu.Lock()
		defer s.mu.Unlock()
		s.failReads(errUnheard)
	case waited%repeatReadTicks == 0:
		s.node.ReadIndex(s.readTag)
	}
}

func (s *session) finishRead(state raft.ReadState) {
	if s.read != nil && bytes.Equal(state.RequestCtx, s.readTag) {
		s.read.finish(state.Index, nil)
		s.read = nil
		s.wake.Raise()
	}
}

// failReads ends both rounds for want of a leader. The caller holds mu.
func (s *session) failReads(cause error) {
	for _, round := range []*readRound{s.read, s.nextRead} {
		if round != nil {
			round.finish(0, &NotLeaderError{Leader: NoLeader, Cause: cause})
		}
	}
	s.read, s.nextRead = nil, nil
}
