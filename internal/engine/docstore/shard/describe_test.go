package shard

import (
	"testing"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

func TestAliasFindsTheCollectionThatIsInUse(t *testing.T) {
	c := &control{Migration: "third", collections: map[string]*collection{}}
	for _, declared := range []*pb.Collection{
		{Name: "aborted", Alias: "acct", Migration: "first", ClosedBy: &pb.Fence{}},
		{Name: "finished", Alias: "acct", Migration: "second"},
		{Name: "running", Alias: "acct", Migration: "third"},
	} {
		c.collections[declared.Name] = newCollection(declared)
		for range 100 { // a map gives its entries in any order
			if found := c.describe("acct"); found != declared {
				t.Fatalf("found %q, want %q", found.GetName(), declared.Name)
			}
		}
	}
	if found := c.describe("aborted"); found.GetName() != "aborted" {
		t.Errorf("its own name found %v", found)
	}
}
