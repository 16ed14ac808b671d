apiVersion: v2
name: runnel
description: A message broker in which every conversation has its own resumable channel
type: application
version: 0.1.0
appVersion: 0.1.0
