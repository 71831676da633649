package shard

import (
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

// keptDigests is twice as many commands as a leader can have under way.
const keptDigests = 16 << 10

// doubts is what an executor has relied on and cannot vouch for. One replica
// cannot tell a document that it has lost, with its entry in the roll, from one that never was.
type doubts struct {
	raised bool
	// absent has a Get for each of them that a peer's later state can settle. inOrder says that there are others.
	absent  wire.Items
	inOrder bool
}

// noteDoubt comes before an op of a transaction of so many.
func (e *executor) noteDoubt(op wire.Item, s *slot, ops int) {
	if absent := !s.existed && s.document == nil; op.Kind == wire.Put || !absent && !s.damaged {
		return
	}
	if e.doubts.raised = true; s.damaged || s.mayBeLost() || ops > 1 || writes(op) {
		e.doubts.inOrder = true
	} else {
		e.doubts.absent = e.doubts.absent.Append(op)
	}
}

// readClaim returns what a peer must confirm of a read at an index, or nil.
func (e *executor) readClaim(index uint64) *pb.Claim {
	switch {
	case !e.doubts.raised:
		return nil
	case e.doubts.inOrder:
		return &pb.Claim{Index: index}
	}
	return &pb.Claim{Index: index, Kind: &pb.Claim_Absent{Absent: e.doubts.absent}}
}

// noteOutcomes remembers what a command came to, for a leader that asks, and returns what a peer can confirm of it.
func (s *Shard) noteOutcomes(index uint64, e *executor) *pb.Claim {
	// A delete has the same outcome whether or not it finds a document.
	claim := s.claim(index, xxh3.HashSeed(e.outcomes, e.effects))
	claim.Spare = !e.doubts.raised
	return claim
}

// noteFates is noteOutcomes for a demand. Any intent or decision may be what this replica alone made of a damaged document.
func (s *Shard) noteFates(result *pb.Result) *pb.Claim {
	digest := xxh3.HashSeed(result.Dropped, xxh3.Hash(result.Committed))
	for _, part := range result.Undecided {
		digest = xxh3.HashSeed(part.Id, digest)
	}
	return s.claim(result.Index, digest)
}

func (s *Shard) claim(index, digest uint64) *pb.Claim {
	s.digests.note(index, digest)
	return &pb.Claim{Index: index, Kind: &pb.Claim_Digest{Digest: digest}}
}

// recentDigests has the digests of the latest commands that had claims. It is safe for concurrent use.
type recentDigests struct {
	mu     sync.Mutex
	latest [keptDigests]struct{ index, digest uint64 }
}

func (r *recentDigests) note(index, digest uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	kept := &r.latest[index%keptDigests]
	kept.index, kept.digest = index, digest
}

func (r *recentDigests) at(index uint64) (digest uint64, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	kept := r.latest[index%keptDigests]
	return kept.digest, kept.index == index
}

// Judge is for a claim whose index this replica has applied. It fails if the replica cannot tell.
func (s *Shard) Judge(claim *pb.Claim) (*pb.Verdict, error) {
	switch kind := claim.Kind.(type) {
	case *pb.Claim_Absent:
		return s.judgeKeys(kind.Absent, func(_ wire.Item, s *slot) bool { return s.existed || s.mayBeLost() })
	case *pb.Claim_Sound:
		return s.judgeKeys(kind.Sound, func(get wire.Item, s *slot) bool {
			return s.damaged || !s.existed && (len(get.Body) == 0 || s.mayBeLost())
		})
	}
	digest, known := s.digests.at(claim.Index)
	if !known {
		return nil, fmt.Errorf("the replica has no record of command %d", claim.Index)
	}
	return &pb.Verdict{Agrees: digest == claim.GetDigest(), Digest: digest}, nil
}

func (s *Shard) judgeKeys(gets wire.Items, contradicts func(wire.Item, *slot) bool) (*pb.Verdict, error) {
	return read(s, func(v view) (*pb.Verdict, error) {
		w, err := newWorkspace(v, v.control, gets)
		verdict := &pb.Verdict{Agrees: err == nil}
		for i := 0; verdict.Agrees && i < len(w.items); i++ {
			verdict.Agrees = !contradicts(w.items[i], w.slotOf[i])
		}
		return verdict, err
	})
}
