// Package member runs a control node's embedded etcd, and lets it rejoin safely
// whatever has become of its disk.
//
// Raft trusts a member to remember its votes and its log. A node cannot tell an
// old disk from a good one, so it never starts on its own word. If the others
// have a quorum, it has them replace it with a new, empty member. If they do
// not, it waits until all have answered a roll call, and the nodes start from
// their disks one at a time, longest log first, until there is one. A disk of a
// member that has since been replaced is given up, and its node starts empty.
// Beside two that run and can elect no leader, it starts from its disk if that loses nothing.
package member

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/role/control/etcdlog"
)

const (
	heartbeatMS     = 50
	electionMS      = 500
	quotaBytes      = 8 << 30
	keepRevisions   = "30s"
	snapshotEntries = 2000
	catchUpEntries  = 1000

	joinPatience = 4 * time.Second
	joinTries    = 20
	joinPause    = 500 * time.Millisecond
)

// Config describes a member and its peers.
type Config struct {
	Name, Dir, Listen string
	// Peers has name=address for each member's peer port, and Control the
	// address of each one's control API, in any order.
	Peers, Control []string
	Network        *transport.Network
}

// Member is an embedded etcd. It answers roll calls from the moment it is made.
type Member struct {
	Config
	urls map[string]url.URL
	// credentials is the folder of the files for TLS between the members, if they use it.
	credentials string

	starting, wiped atomic.Bool
	log             atomic.Pointer[logEnd]
	client          atomic.Pointer[clientv3.Client]
	etcd            atomic.Pointer[embed.Etcd]
	stop            func()
	// ledTerm is the latest term in which it has applied an entry as the leader.
	ledTerm atomic.Uint64
}

// New checks the configuration, and reads how far the member's disk goes.
func New(config Config) (*Member, error) {
	m := &Member{Config: config, urls: map[string]url.URL{}}
	m.log.Store(new(readLogEnd(config.Dir)))
	var err error
	if m.credentials, err = config.Network.PeerCredentials(config.Dir + "-tls"); err != nil {
		return nil, err
	}
	err = config.Network.CheckAddress(config.Listen)
	for _, peer := range config.Peers {
		name, address, ok := strings.Cut(peer, "=")
		if !ok {
			return nil, fmt.Errorf("the peer %q is not NAME=HOST:PORT", peer)
		}
		m.urls[name], err = m.url(address), errors.Join(err, config.Network.CheckAddress(address))
	}
	if _, ok := m.urls[config.Name]; !ok {
		return nil, fmt.Errorf("--peers does not name this node, %q", config.Name)
	}
	if len(m.urls) > 1 && len(config.Control) != len(m.urls) {
		return nil, fmt.Errorf("--peers names %d control nodes, so --control must have the address of each", len(m.urls))
	}
	if err != nil {
		return nil, err
	}
	// etcd binds only to an IP address.
	address, err := net.ResolveTCPAddr("tcp", config.Listen)
	if err != nil {
		return nil, fmt.Errorf("--peer-listen: %w", err)
	}
	if address.IP == nil {
		address.IP = net.IPv4zero
	}
	m.Listen = address.String()
	return m, nil
}

func (m *Member) url(address string) url.URL {
	if m.credentials != "" {
		return url.URL{Scheme: "https", Host: address}
	}
	return url.URL{Scheme: "http", Host: address}
}

// Start waits until it is safe to start the member, and returns a client of it.
// Close must follow.
func (m *Member) Start(ctx context.Context) (*clientv3.Client, error) {
	tries := 0
	err := retry.Pace{First: joinPause, Longest: joinPause}.Until(ctx, func() (bool, error) {
		m.starting.Store(false)
		turn, err := m.awaitTurn(ctx)
		if err != nil {
			return true, err
		}
		replaced := turn == fromNothing
		if err = m.start(replaced); err == nil {
			return turn == fromDisk || m.awaitJoin(ctx), nil
		}
		// etcd refuses to join peers that have yet to agree on their version, or that answer late.
		tries++
		return !replaced || tries == joinTries, fmt.Errorf("start the embedded etcd: %w", err)
	})
	return m.client.Load(), err
}

// awaitJoin reports whether an empty member has joined. If the others lose their leader first,
// it may not know who they are, and can help to elect none. It then stops, so that their disks go first.
func (m *Member) awaitJoin(ctx context.Context) bool {
	for led := time.Now(); time.Since(led) < joinPatience && ctx.Err() == nil; {
		select {
		case <-m.server().ReadyNotify():
			return true
		case <-m.server().StopNotify():
			led = time.Time{}
			continue
		case <-time.After(joinPause):
		}
		if slices.ContainsFunc(m.callRoll(ctx), func(p Presence) bool { return p.Name != m.Name && p.Running && p.Unsettled }) {
			led = time.Now()
		}
	}
	m.client.Store(nil)
	m.Close()
	m.log.Store(new(readLogEnd(m.Dir)))
	m.wiped.Store(false)
	return false
}

func (m *Member) server() *etcdserver.EtcdServer { return m.etcd.Load().Server }

func (m *Member) start(replaced bool) (err error) {
	m.starting.Store(true)
	config := m.etcdConfig()
	if replaced {
		config.ClusterState = embed.ClusterStateFlagExisting
		m.wiped.Store(true)
		if err := os.RemoveAll(m.Dir); err != nil {
			return err
		}
	}
	if m.credentials != "" {
		if err := secureStoredPeers(m.Dir); err != nil {
			return err
		}
	}
	started, err := embed.StartEtcd(config)
	if err == nil {
		m.etcd.Store(started)
		m.client.Store(v3client.New(started.Server))
		m.stop = sync.OnceFunc(started.Close)
	}
	return err
}

func (m *Member) etcdConfig() *embed.Config {
	c := embed.NewConfig()
	c.Name, c.Dir, c.ZapLoggerBuilder = m.Name, m.Dir, embed.NewZapLoggerBuilder(etcdlog.New())
	c.TickMs, c.ElectionMs = heartbeatMS, electionMS
	c.QuotaBackendBytes, c.SnapshotCount, c.SnapshotCatchUpEntries = quotaBytes, snapshotEntries, catchUpEntries
	c.AutoCompactionMode, c.AutoCompactionRetention = embed.CompactorModePeriodic, keepRevisions
	// The check refuses to replace a member until the others have been up for a while.
	c.StrictReconfigCheck = false
	c.ListenClientUrls, c.AdvertiseClientUrls = nil, nil
	c.ListenPeerUrls, c.AdvertisePeerUrls = []url.URL{m.url(m.Listen)}, []url.URL{m.urls[m.Name]}
	var members []string
	for name, u := range m.urls {
		members = append(members, name+"="+u.String())
	}
	c.InitialCluster = strings.Join(members, ",")
	if m.credentials != "" {
		file := func(name string) string { return filepath.Join(m.credentials, name) }
		c.PeerTLSInfo = etcdtransport.TLSInfo{
			CertFile: file(transport.CertificateFile), KeyFile: file(transport.KeyFile), TrustedCAFile: file(transport.AuthorityFile), CRLFile: m.Network.RevokedFile(),
			// Nodes know each other by role, not by host. Every certificate names localhost.
			ClientCertAuth: true, SkipClientSANVerify: true, ServerName: "localhost", AllowedCNs: []string{"tidemark-" + string(transport.Node)},
		}
	}
	return c
}

// Wait returns when ctx ends or the started member fails.
func (m *Member) Wait(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go m.ignoreLateLeaders(ctx)
	select {
	case err := <-m.etcd.Load().Err():
		return fmt.Errorf("the embedded etcd failed: %w", err)
	case <-m.server().StopNotify():
		return errors.New("the embedded etcd stopped")
	case <-ctx.Done():
		return nil
	}
}

// Close stops the member, if it has started.
func (m *Member) Close() {
	if m.stop != nil {
		m.stop()
	}
}
