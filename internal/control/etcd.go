package control

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/namespace"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
)

const (
	etcdPrefix         = "tidemark/"
	etcdHeartbeatMS    = 50
	etcdElectionMS     = 500
	etcdQuotaBytes     = 8 << 30
	etcdKeepRevisions  = "30s"
	etcdSnapshotEvery  = 2000
	etcdCatchUpEntries = 1000
)

// etcd is a connection to an external etcd, or an embedded member.
type etcd struct {
	client clientv3.KV
	failed <-chan error
	close  func()
}

func openEtcd(ctx context.Context, config Config) (*etcd, error) {
	if len(config.Etcd) == 0 {
		return embedEtcd(config)
	}
	client, err := clientv3.New(clientv3.Config{Context: ctx, Endpoints: config.Etcd})
	if err != nil {
		return nil, err
	}
	return &etcd{client: namespace.NewKV(client, etcdPrefix), close: func() { _ = client.Close() }}, nil
}

func embedEtcd(config Config) (*etcd, error) {
	c := embed.NewConfig()
	c.Name, c.Dir, c.LogLevel = config.Name, filepath.Join(config.Dir, "etcd"), "error"
	c.TickMs, c.ElectionMs = etcdHeartbeatMS, etcdElectionMS
	c.QuotaBackendBytes, c.SnapshotCount, c.SnapshotCatchUpEntries = etcdQuotaBytes, etcdSnapshotEvery, etcdCatchUpEntries
	c.AutoCompactionMode, c.AutoCompactionRetention = embed.CompactorModePeriodic, etcdKeepRevisions
	c.ListenClientUrls, c.AdvertiseClientUrls, c.AdvertisePeerUrls = nil, nil, nil
	c.ListenPeerUrls = []url.URL{{Scheme: "http", Host: config.PeerListen}}
	var members []string
	for _, peer := range config.Peers {
		name, address, _ := strings.Cut(peer, "=")
		if err := config.Network.CheckAddress(address); err != nil {
			return nil, err
		}
		members = append(members, name+"=http://"+address)
		if name == config.Name {
			c.AdvertisePeerUrls = []url.URL{{Scheme: "http", Host: address}}
		}
	}
	if c.AdvertisePeerUrls == nil {
		return nil, fmt.Errorf("the peers do not include this node, %q", config.Name)
	}
	c.InitialCluster = strings.Join(members, ",")
	member, err := embed.StartEtcd(c)
	if err != nil {
		return nil, fmt.Errorf("start the embedded etcd: %w", err)
	}
	return &etcd{client: namespace.NewKV(v3client.New(member.Server), etcdPrefix), failed: member.Err(), close: member.Close}, nil
}

// wait returns when ctx ends or the embedded member fails.
func (e *etcd) wait(ctx context.Context) error {
	select {
	case err := <-e.failed:
		return errors.Join(errors.New("the embedded etcd stopped"), err)
	case <-ctx.Done():
		return nil
	}
}
