package mongo

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/serve"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestUndoneWaveLeavesNoTableOpenToTheGateway(t *testing.T) {
	again, stayed := &record.Table{Collection: "accounts"}, &record.Table{Collection: "audit"}
	s := &serve.Server{Store: &store.Store{Config: side.Config{
		AppUsers: []string{"app"}, Tables: []*record.Table{again},
		MovedUsers: map[string][]string{"accounts": nil, "audit": nil}, // as under fence: gateway
	}}}
	if err := s.Permit(nil, side.Txn{{Kind: record.Delete, Table: again}}); !errors.Is(err, side.ErrForbidden) {
		t.Errorf("a table that is moved again gave %v, though no user has a right", err)
	}
	if err := s.Permit(nil, side.Txn{{Kind: record.Delete, Table: stayed}}); err != nil {
		t.Errorf("the earlier wave's other table gave %v", err)
	}
}
