package shard

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

// deposit keeps a migration's bytes, unless it has some of a higher order.
func (u *update) deposit(d *pb.Deposit) error {
	if d.Migration == "" {
		return fmt.Errorf("%w: no migration is named", side.ErrInvalid)
	}
	key, stored := append(depositSpace.first(), d.Migration...), new(pb.Deposit)
	value, err := get(u.shard.db, key)
	if err = errors.Join(err, proto.Unmarshal(value, stored)); err == nil && stored.Order <= d.Order {
		u.setMessage(key, d)
	}
	return err
}

func (v view) listDeposits(reply *pb.StatusReply) (err error) {
	_, walkErr := depositSpace.all().walk(v, true, func(_, value []byte) bool {
		d := new(pb.Deposit)
		reply.Deposits, err = append(reply.Deposits, d), proto.Unmarshal(value, d)
		return err == nil
	})
	return errors.Join(err, walkErr)
}
