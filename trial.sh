#!/bin/bash
# Times each change to replay at 40,000 writes a second, and then the switches.
case $PWD in */start) exit 0;; esac
order=$(shuf -e all nogroup nobulk noinsert | xargs)
export PATH=/var/tmp/tidemark-tools-0/databases/bin:$PATH KNOBS=/tmp/knobs FIXED=noscrub BACK=30000
: >$KNOBS
STEPS="$order $(echo $order | tr ' ' '\n' | tac | xargs) 80000 probe cutover probe rollback 80000 cutover rollback!" timeout 215 /tmp/realdb --rounds 1 --shards 4 --scale 0.1 --writes 40000 --duration 8s --limit 210s steady 2>&1 | cut -c1-150
