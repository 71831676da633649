package kv

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// A request that a dying etcd leader swallowed is never answered, so small
	// calls give up soon and are made again.
	callTimeout = time.Second
	scanTimeout = 5 * time.Second
)

// Etcd is a Store in etcd.
type Etcd struct{ KV clientv3.KV }

// Get implements Store.
func (e Etcd) Get(ctx context.Context, key string) (Item, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := e.KV.Get(ctx, key)
	if err != nil {
		return Item{}, fmt.Errorf("%w to read %q: %w", ErrUnavailable, key, err)
	}
	if len(response.Kvs) == 0 {
		return Item{Key: key}, nil
	}
	return Item{Key: key, Value: response.Kvs[0].Value, Revision: response.Kvs[0].ModRevision, Created: response.Kvs[0].CreateRevision}, nil
}

// List implements Store.
func (e Etcd) List(ctx context.Context, prefix, after string, limit int) ([]Item, error) {
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	response, err := e.KV.Get(ctx, max(prefix, after+"\x00"),
		clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithLimit(int64(limit)))
	if err != nil {
		return nil, fmt.Errorf("%w to list %q: %w", ErrUnavailable, prefix, err)
	}
	items := make([]Item, len(response.Kvs))
	for i, item := range response.Kvs {
		items[i] = Item{Key: string(item.Key), Value: item.Value, Revision: item.ModRevision, Created: item.CreateRevision}
	}
	return items, nil
}

// Count implements Store.
func (e Etcd) Count(ctx context.Context, prefix string) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	response, err := e.KV.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return 0, fmt.Errorf("%w to count %q: %w", ErrUnavailable, prefix, err)
	}
	return response.Count, nil
}

// Commit implements Store.
func (e Etcd) Commit(ctx context.Context, txn Txn) (int64, error) {
	var conditions []clientv3.Cmp
	for key, revision := range txn.Unchanged {
		conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(key), "=", revision))
	}
	for _, prefix := range txn.Empty {
		conditions = append(conditions, clientv3.Compare(clientv3.CreateRevision(prefix), "=", 0).WithPrefix())
	}
	var ops []clientv3.Op
	for key, value := range txn.Put {
		ops = append(ops, clientv3.OpPut(key, string(value)))
	}
	for _, key := range txn.Delete {
		ops = append(ops, clientv3.OpDelete(key))
	}
	timeout := callTimeout
	if r := txn.DeleteRange; r != nil {
		ops, timeout = append(ops, clientv3.OpDelete(r.First, clientv3.WithRange(r.Last+"\x00"))), scanTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := e.KV.Txn(ctx).If(conditions...).Then(ops...).Commit()
	if err != nil {
		return 0, fmt.Errorf("%w to write: %w", ErrUnavailable, err)
	}
	if !response.Succeeded {
		return 0, ErrConflict
	}
	return response.Header.Revision, nil
}
