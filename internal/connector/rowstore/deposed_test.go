package rowstore

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowstoretest"
)

func TestLeaderWithoutItsPeersReportsNoLostData(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rowstoretest.Options{Replicas: 3}, accounts(1))
	f.head()
	f.cluster.Storage[0].Stop()
	var leader rowpb.PrimaryClient
	var leading int
	f.eventually(func() error {
		leading = slices.IndexFunc(f.cluster.Primaries, func(n *rowstoretest.Node) bool {
			conn, err := f.cluster.Network.Dial(n.Address)
			f.ok(err)
			leader = rowpb.NewPrimaryClient(conn)
			_, err = leader.Status(f.ctx, new(rowpb.StatusRequest))
			return err == nil
		})
		if leading < 0 {
			return side.ErrUnavailable
		}
		return nil
	})
	for _, peer := range slices.Delete(slices.Clone(f.cluster.Primaries), leading, leading+1) {
		peer.Pause()
		defer peer.Resume()
	}
	ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
	defer cancel()
	_, _ = leader.Report(ctx, &rowpb.ReportRequest{Applied: &rowpb.Point{Index: 1 << 40}}) // It fails only if the leader has stepped down already.
	if reply, _ := leader.Command(ctx, &rowpb.CommandRequest{Command: &rowpb.CommandRequest_DropCache{DropCache: new(rowpb.DropCache)}}); strings.Contains(reply.String(), "holds commits") {
		t.Fatalf("the reply is %v", reply)
	}
}
