package raftlog

import (
	"context"
	"fmt"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/tidemark/tidemark/internal/base/idle"
	"github.com/tidemark/tidemark/internal/engine/raftlog/disk"
	"github.com/tidemark/tidemark/internal/engine/raftlog/raftlogpb"
)

// service answers a replica's peers and callers.
type service struct {
	raftlogpb.UnimplementedReplicaServer
	log *Log
}

func (s *service) Describe(_ context.Context, sought *raftlogpb.DescribeRequest) (*raftlogpb.Description, error) {
	l := s.log
	if l.stopped.Err() != nil {
		return nil, l.refusal(NoLeader)
	}
	var lineage *raftlogpb.Lineage
	if sought.GetWithLineage() {
		var err error
		if lineage, err = l.lineage(); err != nil {
			return nil, err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	last := l.store.Last()
	d := &raftlogpb.Description{
		Term: l.term, Leading: l.elected != 0, LastTerm: last.Term, LastIndex: last.Index, Recovering: l.recovering(), Lineage: lineage, Inherited: l.inherited(),
		Boots: make([]uint64, len(l.config.Peers)), Lacks: l.lacks(disk.Mark{Term: sought.GetTerm(), Index: sought.GetIndex()}),
	}
	for _, p := range l.peers {
		d.Boots[placeOf(p.id)] = p.counted
		if !l.stepping {
			d.Boots[placeOf(p.id)] = p.boot.Load() // the next session starts from this or a later one
		}
	}
	return d, nil
}

func (s *service) Send(stream raftlogpb.Replica_SendServer) error {
	l := s.log
	var from, to int
	var boot uint64
	route := strings.Join(metadata.ValueFromIncomingContext(stream.Context(), routeKey), "")
	if _, err := fmt.Sscanf(route, routeFormat, &from, &boot, &to); err != nil || to != l.config.Self || l.peer(raftID(from)) == nil {
		return status.Errorf(codes.FailedPrecondition, "this is replica %d of %d, which takes no stream of %q", l.config.Self, len(l.config.Peers), route)
	}
	return l.untilStopped(func() error {
		if err := stream.Send(&raftlogpb.Hello{Boot: l.boot}); err != nil {
			return err
		}
		return s.receive(stream, l.peer(raftID(from)), boot)
	})
}

// untilStopped runs a handler, but returns when the replica stops. That ends
// the handler's stream, so that it does not hold up the node's server.
func (l *Log) untilStopped(handler func() error) error {
	if l.stopped.Err() != nil {
		return l.refusal(NoLeader)
	}
	ended := make(chan error, 1)
	go func() { ended <- handler() }()
	select {
	case err := <-ended:
		return err
	case <-l.stopped.Done():
		return l.refusal(NoLeader)
	}
}

func (s *service) receive(stream raftlogpb.Replica_SendServer, from *peer, boot uint64) error {
	l := s.log
	for {
		m, err := stream.Recv()
		if err != nil {
			return err
		}
		if m.GetFrom() != from.id || m.GetTo() != raftID(l.config.Self) || !crossesWire(m.GetType()) {
			return status.Errorf(codes.InvalidArgument, "replicas do not send %s from %d to %d", m.GetType(), m.GetFrom(), m.GetTo())
		}
		if m.GetType() == raftpb.MsgApp && string(m.GetContext()) == asideMark {
			idle.StandAside()
		}
		l.mu.Lock()
		stepping := l.stepping
		l.mu.Unlock()
		if !stepping {
			continue
		}
		select {
		case l.inbox <- inbound{message: m, from: from, boot: boot}:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

func crossesWire(kind raftpb.MessageType) bool {
	switch kind {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp,
		raftpb.MsgReadIndex, raftpb.MsgReadIndexResp:
		return true
	}
	return false
}

func (s *service) Install(stream raftlogpb.Replica_InstallServer) error {
	err := s.log.untilStopped(func() error { return s.log.receiveSnapshot(stream) })
	if err != nil {
		return err
	}
	return stream.SendAndClose(&raftlogpb.Installed{})
}
