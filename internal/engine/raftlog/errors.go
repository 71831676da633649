package raftlog

import (
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidemark/tidemark/internal/engine/raftlog/disk"
	"github.com/tidemark/tidemark/internal/engine/raftlog/raftlogpb"
)

// Errors of a log. A gRPC handler may return ErrUnknown and a *NotLeaderError
// as they are, or wrapped, and Group understands them.
var (
	// ErrUnknown is the one error after which a proposal may still commit.
	ErrUnknown error = unknownError{}
	// ErrTooLarge refuses an entry of more than MaxEntryBytes.
	ErrTooLarge = errors.New("the entry is larger than 64 MiB")
	// ErrTrimmed says that this replica no longer has an entry. Another may.
	ErrTrimmed = disk.ErrTrimmed
	// ErrCorrupt says that stored bytes are not those that were written.
	ErrCorrupt = disk.ErrCorrupt
)

var errStopped = errors.New("the replica has stopped")

type unknownError struct{}

func (unknownError) Error() string { return "the outcome is unknown" }

func (e unknownError) GRPCStatus() *status.Status { return status.New(codes.Unavailable, e.Error()) }

// NotLeaderError says that a call did nothing, and may work on the leader.
type NotLeaderError struct {
	// Leader is the likely leader's place in Peers, or NoLeader.
	Leader int
	// Cause says why the replica has stopped or could not be reached, if so.
	Cause error
}

func (e *NotLeaderError) Error() string {
	switch {
	case e.Cause != nil:
		return fmt.Sprintf("no leader took the call: %v", e.Cause)
	case e.Leader == NoLeader:
		return "the replica knows no leader"
	}
	return fmt.Sprintf("the replica does not lead; try replica %d", e.Leader)
}

func (e *NotLeaderError) Unwrap() error { return e.Cause }

// GRPCStatus carries the error to a Group.
func (e *NotLeaderError) GRPCStatus() *status.Status {
	plain := status.New(codes.Unavailable, e.Error())
	detailed, err := plain.WithDetails(&raftlogpb.NotLeader{Leader: int32(e.Leader)})
	if err != nil {
		return plain
	}
	return detailed
}

// asNotLeader recognises a NotLeaderError, also one that has crossed the wire.
func asNotLeader(err error) (leader int, ok bool) {
	for _, detail := range status.Convert(err).Details() {
		if refusal, ok := detail.(*raftlogpb.NotLeader); ok {
			return int(refusal.GetLeader()), true
		}
	}
	return NoLeader, false
}
