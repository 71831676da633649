package disk

import (
	"errors"
	"fmt"
	"os"
)

const voteMagic = "TMVOTE"

// Vote is who a replica is, and what it has promised.
type Vote struct {
	Self, Replicas int
	Term, For      uint64
}

// SaveVote makes a vote durable.
func SaveVote(path string, v Vote) error {
	body := le.AppendUint64(le.AppendUint64([]byte{byte(v.Self), byte(v.Replicas)}, v.Term), v.For)
	return WriteWhole(path, wrap(voteMagic, body))
}

// LoadVote returns the saved vote, if any, and refuses that of another replica.
func LoadVote(path string, self, replicas int) (Vote, error) {
	v := Vote{Self: self, Replicas: replicas}
	b, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return v, nil
	} else if err != nil {
		return v, err
	}
	body, err := unwrap(voteMagic, b, 18)
	if err != nil {
		return v, fmt.Errorf("%s: %w", path, err)
	}
	if int(body[0]) != self || int(body[1]) != replicas {
		return v, fmt.Errorf("%s belongs to replica %d of %d, not to replica %d of %d", path, body[0], body[1], self, replicas)
	}
	v.Term, v.For = le.Uint64(body[2:]), le.Uint64(body[10:])
	return v, nil
}
