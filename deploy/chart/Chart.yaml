apiVersion: v2
name: tidemark
description: Control nodes, workers and gateways for a live migration
version: 0.1.0
kubeVersion: ">=1.25.0-0"
