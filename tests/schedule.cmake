# Read by ctest once it has listed the tests. Calls are timed, so tests must not starve each other.
# The demo sizes its job to the whole machine. A test that runs alone goes first, before others
# have begun that it would have to wait for.
set_tests_properties(command.Demo.Passes PROPERTIES RUN_SERIAL ON COST 300)
set_tests_properties(chaos.ManyRanks.OpenBurstRestartAChassisAndClose PROPERTIES RUN_SERIAL ON COST 300)
