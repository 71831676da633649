package mongo

import (
	"context"
	"fmt"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// codeRefusedByService is how Atlas refuses a command.
const codeRefusedByService = 8000

const defaultToMajority = `db.adminCommand({setDefaultRWConcern: 1, defaultWriteConcern: {w: "majority"}})`

// durabilityProblems refuses defaults under which a crash or a failover undoes what MongoDB has acknowledged to a driver,
// and has perhaps shown to replay. Once the side has opened they only warn, so that they block no rollback.
func (s *Side) durabilityProblems(ctx context.Context) ([]side.Problem, error) {
	problems, err := side.FindProblems(ctx, s.weakDefaultConcern, s.unjournaledMajority)
	if err != nil || len(problems) == 0 {
		return nil, err
	}
	v, err := s.View(ctx)
	if err != nil {
		return nil, err
	}
	for i := range problems {
		problems[i].Warning = v.Knows(s.Config.Migration) == nil && v.Step != side.Standby
	}
	return problems, nil
}

func (s *Side) weakDefaultConcern(ctx context.Context) ([]side.Problem, error) {
	var reply struct {
		Concern bson.Raw `bson:"defaultWriteConcern"`
	}
	if err := s.Admin.RunCommand(ctx, store.Doc("getDefaultRWConcern", 1)).Decode(&reply); store.HasCode(err, store.CodeUnauthorized, codeRefusedByService) {
		return s.arbitersMayWeakenDefault(ctx)
	} else if err != nil {
		return nil, err
	}
	w := reply.Concern.Lookup("w") // With none, it is 1.
	if w.Type == bson.TypeString {
		return nil, nil
	}
	members, _ := w.AsInt64OK()
	if members > 1 {
		if needed, err := s.safeCount(ctx); err != nil || int(members) >= needed {
			return nil, err
		}
	}
	cause := "w: 1, as it is in most sets with an arbiter"
	if members > 1 {
		cause = fmt.Sprintf("w: %d, which may be no majority of the voting members", members)
	}
	return []side.Problem{{
		Text: fmt.Sprintf("MongoDB's default write concern is %s, so a failover would undo writes that it has acknowledged to drivers", cause),
		Fix:  defaultToMajority,
	}}, nil
}

// safeCount returns how many members always include a majority of the voters, in each replica set.
// Where Tidemark cannot read a set's configuration, it counts the members that it can see.
func (s *Side) safeCount(ctx context.Context) (needed int, err error) {
	if s.Sharded() {
		found, err := s.Client.Database("config").Collection("shards").Find(ctx, store.Doc())
		shards, err := store.All[struct{ Host string }](ctx, found, err)
		for _, shard := range shards {
			needed = max(needed, len(strings.Split(shard.Host, ","))/2+1)
		}
		return needed, store.Ignoring(err, store.CodeUnauthorized)
	}
	var set struct {
		Config struct{ Members []struct{ Votes int } }
	}
	if err = s.Admin.RunCommand(ctx, store.Doc("replSetGetConfig", 1)).Decode(&set); store.HasCode(err, store.CodeUnauthorized, codeRefusedByService) {
		return (len(s.Hello.Hosts)+len(s.Hello.Passives)+len(s.Hello.Arbiters))/2 + 1, nil
	}
	voters := 0
	for _, member := range set.Config.Members {
		voters += member.Votes
	}
	return len(set.Config.Members) - (voters-1)/2, err
}

// arbitersMayWeakenDefault is for a user who may not read the default. Unless that has been set, it is w: 1 where a majority needs every member that holds data.
func (s *Side) arbitersMayWeakenDefault(ctx context.Context) ([]side.Problem, error) {
	var set store.Hello
	err := s.Admin.RunCommand(ctx, store.Doc("hello", 1)).Decode(&set)
	if holders := len(set.Hosts) + len(set.Passives); err != nil || len(set.Arbiters) == 0 || holders > (holders+len(set.Arbiters))/2+1 {
		return nil, err
	}
	return []side.Problem{{
		Text: fmt.Sprintf("the replica set has the arbiter %s, so its default write concern may be w: 1, under which a failover undoes acknowledged writes", strings.Join(set.Arbiters, ", ")),
		Fix:  "run " + defaultToMajority + ", and give Tidemark's user getDefaultRWConcern on the cluster, so that it can see that",
	}}, nil
}

func (s *Side) unjournaledMajority(ctx context.Context) ([]side.Problem, error) {
	if s.Sharded() {
		return nil, nil
	}
	reply, err := s.Admin.RunCommand(ctx, store.Doc("replSetGetConfig", 1)).Raw()
	if journaled, set := reply.Lookup("config", "writeConcernMajorityJournalDefault").BooleanOK(); journaled || !set {
		return nil, store.Ignoring(err, store.CodeUnauthorized, codeRefusedByService)
	}
	return []side.Problem{{
		Text: "the replica set has writeConcernMajorityJournalDefault: false, so a crash would undo writes that it has acknowledged to drivers",
		Fix:  "rs.reconfig({...rs.conf(), writeConcernMajorityJournalDefault: true})",
	}}, nil
}
