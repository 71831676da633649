package main

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/test/faults/site"
)

// The rows of one lane's trial are more than the row store takes in a batch.
func TestRecopyBringsBackManyLargeRows(t *testing.T) {
	t.Parallel()
	s := newApplication(t, 1)
	s.ok(s.app.CreateTable(t.Context(), client.Table{Name: "files", Key: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "body", Type: "text"}}}))
	s.migrate()
	s.Must("cutover")
	s.Ready()
	source := s.liveNodes(node.SourcePrimary)
	s.all(source, (*local.Node).Kill, site.BackUp, (*local.Node).Start)
	const files = 80
	body := strings.Repeat("x", 3<<20)
	for id := range files {
		_, err := s.app.Do(t.Context(), client.Put("files", client.Values{"body": body}, id))
		s.ok(err)
	}
	s.Ready()
	s.all(source, (*local.Node).Kill, site.Restore, (*local.Node).Start)
	s.awaitPhase(api.Halted)
	s.Must("recopy")
	s.Ready()
	s.Must("rollback")
	result, err := s.app.Do(t.Context(), client.Get("files", files-1))
	if s.ok(err); result.Rows[0].Map()["body"] != body {
		t.Fatal("the last row did not come back")
	}
}
