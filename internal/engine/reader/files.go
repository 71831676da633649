package reader

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"google.golang.org/grpc"

	"github.com/tidemark/tidemark/internal/base/transport/bulk"
	"github.com/tidemark/tidemark/internal/core/throttle/yield"
	"github.com/tidemark/tidemark/internal/engine/reader/readerpb"
)

// checkpointServer grants a host's checkpoints to mirrors.
type checkpointServer struct {
	readerpb.UnimplementedCheckpointsServer
	host *Host
}

// Register adds to the node's own server what a Mirror asks of it.
func (h *Host) Register(server *grpc.Server) {
	readerpb.RegisterCheckpointsServer(server, checkpointServer{host: h})
}

// Grant implements readerpb.CheckpointsServer.
func (s checkpointServer) Grant(ctx context.Context, request *readerpb.GrantRequest) (*readerpb.Checkpoint, error) {
	id, err := s.host.grant(ctx, Point{request.Index, request.Epoch})
	return &readerpb.Checkpoint{Id: id}, err
}

// fileServer sends a shelf's files without looking into them.
type fileServer[T io.Closer] struct {
	readerpb.UnimplementedFilesServer
	shelf *Shelf[T]
}

// List first opens the checkpoint, after which its files never change.
func (s fileServer[T]) List(_ context.Context, checkpoint *readerpb.Checkpoint) (*readerpb.Listing, error) {
	if err := s.shelf.use(checkpoint.Id, func(T) error { return nil }); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(pathOf(s.shelf.dir, checkpoint.Id))
	if err != nil {
		return nil, err
	}
	listing := &readerpb.Listing{Bytes: map[string]int64{}}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		listing.Bytes[entry.Name()] = info.Size()
	}
	return listing, nil
}

// Read implements readerpb.FilesServer.
func (s fileServer[T]) Read(_ context.Context, request *readerpb.ReadRequest) (*readerpb.ReadReply, error) {
	s.shelf.showLife()
	if int64(request.Bytes) > maxRunPages*pageBytes {
		return nil, fmt.Errorf("a read is of at most %d bytes", maxRunPages*pageBytes)
	}
	if !filepath.IsLocal(request.Name) {
		return nil, fmt.Errorf("%q is no file of a checkpoint", request.Name)
	}
	file, err := os.Open(filepath.Join(pathOf(s.shelf.dir, request.Checkpoint), request.Name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := bulk.Grow(nil, int(request.Bytes))[:request.Bytes]
	_, err = file.ReadAt(content, request.Offset)
	yield.Idle().Read(len(content))
	return &readerpb.ReadReply{Content: content}, err
}
