// Package raftlogpb is the wire format of the replicated log.
package raftlogpb

//go:generate sh -c "protoc -I . -I $(go list -m -f {{.Dir}} go.etcd.io/raft/v3)/raftpb --go_out=. --go_opt=paths=source_relative --go-grpc_out=. --go-grpc_opt=paths=source_relative raftlog.proto"
