// Package docstorepb is the document store's protocol, and the format of the
// commands in a shard's log. Fields named items hold a wire.Items.
package docstorepb

//go:generate protoc --go_out=. --go_opt=paths=source_relative --go-grpc_out=. --go-grpc_opt=paths=source_relative docstore.proto
