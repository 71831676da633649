package member

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
)

const (
	rollCallTimeout = 300 * time.Millisecond
	// A replacement takes several round trips between the other two, so each try gets longer.
	firstReplaceTimeout, lastReplaceTimeout = 2 * time.Second, 16 * time.Second
	remindInterval                          = 5 * time.Second
)

// The calls that control nodes make to each other.
var (
	RollCall = api.Call[Query, Presence]{Name: "roll-call"}
	Replace  = api.Call[Replacement, api.Nothing]{Name: "replace-member"}
)

// Query names the node that asks.
type Query struct {
	Name string `json:"name"`
}

// Presence is a node's answer to a roll call.
type Presence struct {
	Name    string `json:"name"`
	Running bool   `json:"running"`
	// Log is where its disk ended when it came up.
	Log logEnd `json:"log"`
	// Member is the asking node's id in etcd, if this one knows of any.
	Member uint64 `json:"member"`
	// Stranded is how far its running etcd has applied the log, if that has had a leader and has none now.
	Stranded uint64 `json:"stranded,omitempty"`
	Stake    *Stake `json:"stake,omitempty"`
	// Unsettled says that its etcd is still starting, or still follows a leader.
	Unsettled bool `json:"unsettled,omitempty"`

	address string
}

// Replacement asks for a node to be made a new member. Naming the old one keeps
// a late request from removing the new.
type Replacement struct {
	Name   string `json:"name"`
	Member uint64 `json:"member"`
}

type logEnd struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
	// member is the id under which the log was written.
	member uint64
	// committed is the last entry that a start from this disk applies by itself.
	committed uint64
}

// readLogEnd reads the last entry of etcd's log. One that cannot be read counts as empty.
func readLogEnd(dir string) logEnd {
	dir = filepath.Join(dir, "member", "wal")
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil || len(snapshots) == 0 {
		return logEnd{}
	}
	last := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), dir, last)
	if err != nil {
		return logEnd{}
	}
	defer log.Close()
	metadata, state, entries, err := log.ReadAll()
	var owner etcdserverpb.Metadata
	if err != nil || proto.Unmarshal(metadata, &owner) != nil {
		return logEnd{}
	}
	end := logEnd{Term: last.GetTerm(), Index: last.GetIndex(), member: owner.GetNodeID(), committed: state.GetCommit()}
	if len(entries) > 0 {
		end.Term, end.Index = entries[len(entries)-1].GetTerm(), entries[len(entries)-1].GetIndex()
	}
	return end
}

// outlivedBy reports whether a disk cannot start beside a running node, which has all that it holds.
func (l logEnd) outlivedBy(p Presence) bool {
	return p.Stranded > 0 && p.Stranded >= l.Index && (p.Member != l.member || l.Index == 0)
}

// AnswerRollCall implements RollCall.
func (m *Member) AnswerRollCall(_ context.Context, query Query) (Presence, error) {
	presence := Presence{Name: m.Name, Running: m.starting.Load(), Unsettled: true}
	if !m.wiped.Load() {
		presence.Log = *m.log.Load()
	}
	if m.client.Load() != nil {
		server := m.server()
		presence.Unsettled = server.Leader() != 0 || server.AppliedIndex() < presence.Log.committed
		if !presence.Unsettled && max(server.Term(), presence.Log.Term) > 1 {
			presence.Stranded, presence.Stake = server.AppliedIndex(), m.stake()
		}
		presence.Member = m.idOf(query.Name)
	}
	return presence, nil
}

// idOf returns a node's id in the running etcd, or 0.
func (m *Member) idOf(name string) uint64 {
	peer := m.urls[name]
	for _, member := range m.server().Cluster().Members() {
		if slices.Contains(member.PeerURLs, peer.String()) {
			return uint64(member.ID)
		}
	}
	return 0
}

// AnswerReplace implements Replace.
func (m *Member) AnswerReplace(ctx context.Context, r Replacement) (_ api.Nothing, err error) {
	client := m.client.Load()
	peer, known := m.urls[r.Name]
	// etcd would log the addition of a URL that is taken, and then reject it. After
	// secureStoredPeers, a member that replays the log would accept it.
	if client == nil || !known || r.Member != m.idOf(r.Name) {
		return api.Nothing{}, errors.New("this node cannot replace that member")
	}
	// A leader that has lost its quorum would keep the removal in its log, to commit at any later time.
	if _, err = client.MemberList(ctx); err == nil && r.Member != 0 {
		_, err = client.MemberRemove(ctx, r.Member)
	}
	if err == nil {
		_, err = client.MemberAdd(ctx, []string{peer.String()})
	}
	return api.Nothing{}, err
}

// turn is how a member starts.
type turn int

const (
	fromDisk turn = iota
	// fromNothing is for one that has been replaced.
	fromNothing
	// toElect is from its disk, beside two that may yet commit its removal.
	toElect
)

// awaitTurn returns when the member may start.
func (m *Member) awaitTurn(ctx context.Context) (_ turn, err error) {
	if len(m.urls) == 1 {
		return fromDisk, nil
	}
	var replaced, helping bool
	patience := firstReplaceTimeout
	reminded, unneeded := time.Now(), time.Now()
	err = retry.Until(ctx, func() (bool, error) {
		present := m.callRoll(ctx)
		running, next := decide(present, len(m.urls))
		if time.Since(reminded) > remindInterval {
			reminded = time.Now()
			slog.Warn("waiting for the other control nodes before trusting this disk", "present", len(present), "of", len(m.urls))
		}
		if !m.log.Load().mayHelpToElect(running, len(m.urls)) || m.wiped.Load() {
			unneeded = time.Now()
		} else if helping = time.Since(unneeded) > strandedPatience; helping {
			return true, nil
		}
		replaced = slices.ContainsFunc(running, func(p Presence) bool {
			if p.Stranded > 0 {
				return false
			}
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			err := m.replace(ctx, p)
			if ctx.Err() != nil {
				patience = min(2*patience, lastReplaceTimeout)
			}
			return err == nil
		})
		if i := slices.IndexFunc(present, m.log.Load().outlivedBy); next == m.Name && i >= 0 {
			// No quorum can replace this member, so it starts empty under the id that it has there. With none, it lets the next go first.
			m.wiped.Store(true)
			replaced, next = present[i].Member != 0, ""
		} else if slices.ContainsFunc(present, func(p Presence) bool { return p.Running && p.Unsettled }) {
			next = ""
		}
		return replaced || next == m.Name, nil
	})
	if replaced {
		m.awaitOneView(ctx, patience)
		return fromNothing, err
	} else if helping {
		return toElect, err
	}
	return fromDisk, err
}

// awaitOneView gives the running nodes time to apply a replacement. etcd refuses to join through one that has not.
func (m *Member) awaitOneView(ctx context.Context, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = retry.Until(ctx, func() (bool, error) { // If they have not, the start fails and is tried again.
		running, _ := decide(m.callRoll(ctx), len(m.urls))
		return !slices.ContainsFunc(running, func(p Presence) bool { return p.Member != running[0].Member }), nil
	})
}

// decide returns the running nodes if they make a quorum. Otherwise, once all
// are present, it returns the name of the one that starts next. That one has
// every committed entry that the running ones lack, if only one disk is old.
func decide(present []Presence, members int) (quorum []Presence, next string) {
	var running, waiting []Presence
	for _, p := range present {
		if p.Running {
			running = append(running, p)
		} else {
			waiting = append(waiting, p)
		}
	}
	if len(running) > members/2 {
		return running, ""
	}
	if len(present) < members {
		return nil, ""
	}
	return nil, slices.MaxFunc(waiting, func(p, q Presence) int {
		return cmp.Or(p.Log.compare(q.Log), cmp.Compare(q.Name, p.Name))
	}).Name
}

func (m *Member) callRoll(ctx context.Context) (present []Presence) {
	ctx, cancel := context.WithTimeout(ctx, rollCallTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, address := range m.Control {
		calls.Go(func() {
			presence, err := RollCall.Do(ctx, api.NewClient(m.Network, []string{address}), Query{Name: m.Name})
			mu.Lock()
			defer mu.Unlock()
			if presence.address = address; err == nil && !slices.ContainsFunc(present, func(p Presence) bool { return p.Name == presence.Name }) {
				present = append(present, presence)
			}
		})
	}
	calls.Wait()
	return present
}

func (m *Member) replace(ctx context.Context, through Presence) error {
	_, err := Replace.Do(ctx, api.NewClient(m.Network, []string{through.address}), Replacement{Name: m.Name, Member: through.Member})
	return err
}
