// Package rowpb holds the row store's messages, both those that its nodes send
// and those that they store. Keys, rows and changes are packed inside byte
// fields, in the forms of package wire.
package rowpb

//go:generate protoc --go_out=. --go_opt=paths=source_relative --go-grpc_out=. --go-grpc_opt=paths=source_relative rowstore.proto
