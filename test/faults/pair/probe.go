package pair

import (
"context"
"go.mongodb.org/mongo-driver/v2/bson"
"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func (p *Pair) Target() *mongotest.Database { return p.target }

func (p *Pair) SlowBlock(ctx context.Context, on bool) error {
	_, err := failCommand(ctx, on, bson.M{"failCommands": bson.A{"_shardsvrSetUserWriteBlockMode"}, "failInternalCommands": true, "blockConnection": true, "blockTimeMS": 2500}, p.Mongo.Sets[0].Members...)
	return err
}
