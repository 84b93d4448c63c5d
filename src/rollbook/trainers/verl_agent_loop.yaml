- name: rollbook
  _target_: rollbook.trainers.verl_agent_loop.AgentLoop
