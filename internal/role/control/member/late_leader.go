package member

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"time"

	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/tidemark/tidemark/internal/base/retry"
)

const (
	probeInterval = 100 * time.Millisecond
	// A write takes two round trips to etcd's leader, and is given up after a second.
	lateAfter = electionMS * time.Millisecond
	// ignoreFor is longer than the longest wait for an election.
	ignoreFor = 3 * electionMS * time.Millisecond
)

// ignoreLateLeaders stops listening to a leader whose answers are late while another member's are prompt.
// Raft only counts the gaps between heartbeats, so it would keep one through which no call ends in time.
// Another is elected only if most members do the same.
func (m *Member) ignoreLateLeaders(ctx context.Context) {
	peers, err := etcdtransport.NewTransport(m.etcd.Load().Config().PeerTLSInfo, lateAfter)
	if err != nil {
		slog.Error("cannot watch the link to etcd's leader", "error", err)
		return
	}
	defer peers.CloseIdleConnections()
	server := m.server()
	for retry.Sleep(ctx, probeInterval) == nil { //nolint:forbidigo // A member runs before there is a record for a chore to read.
		if term := server.Term(); server.Leader() == server.MemberID() {
			m.ledTerm.Store(term)
		}
		leader := server.Cluster().Member(server.Leader())
		late := func() bool {
			return errors.Is(probe(ctx, peers, leader, lateAfter), context.DeadlineExceeded) && server.Leader() == leader.ID
		}
		if leader == nil || leader.ID == server.MemberID() || !late() {
			continue
		}
		if !slices.ContainsFunc(server.Cluster().Members(), func(other *membership.Member) bool {
			return other.ID != leader.ID && other.ID != server.MemberID() && probe(ctx, peers, other, lateAfter/4) == nil
		}) || !late() { // One late answer may be a hiccup of either process.
			continue
		}
		slog.Warn("etcd's leader answers late, so this node asks for another", "leader", leader.Name)
		server.CutPeer(leader.ID)
		waiting, cancel := context.WithTimeout(ctx, ignoreFor)
		_ = retry.Until(waiting, func() (bool, error) { return server.Leader() != 0 && server.Leader() != leader.ID, nil })
		cancel()
		server.MendPeer(leader.ID)
	}
}

func probe(ctx context.Context, peers http.RoundTripper, member *membership.Member, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, member.PeerURLs[0]+rafthttp.ProbingPrefix, nil)
	if err != nil {
		return err
	}
	response, err := peers.RoundTrip(request)
	if err != nil {
		return errors.Join(err, ctx.Err())
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}
