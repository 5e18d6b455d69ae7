package dev.orderpipe.node;

import dev.orderpipe.consensus.member.LogMember;
import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.io.Environment;
import dev.orderpipe.migration.StageMigration;
import dev.orderpipe.migration.sequencer.SequencerMigration;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.transport.NodeService;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.recorder.Recorder;
import dev.orderpipe.recorder.RecorderContext;
import dev.orderpipe.replica.ReplicaContext;
import dev.orderpipe.replica.ReplicaService;
import dev.orderpipe.replica.snapshot.SnapshotStore;
import dev.orderpipe.replica.snapshot.StagePreloader;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.sequencer.SequencerService;
import dev.orderpipe.stages.reply.ReplyStateMachine;
import dev.orderpipe.stages.risk.RiskStateMachine;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;

/** Assembles the logic of a node's role. */
record ServiceFactory(
    NodeId self,
    NodeSettings settings,
    Environment environment,
    Transport transport,
    NodeDisks disks,
    NodeHooks hooks,
    NodeIdentity identity) {

  NodeService createService() throws IOException {
    return self.role() == Role.SEQUENCER ? createSequencer() : createReplica();
  }

  private NodeService createSequencer() throws IOException {
    LogMember log =
        LogMember.open(
            self.replicaIndex(),
            settings.log(),
            environment,
            transport,
            disks.data(),
            disks.proof());
    Recorder recorder = new Recorder(createRecorderContext(), log);
    SequencerService sequencer =
        new SequencerService(
            self,
            settings.sequencer(),
            identity.cluster(),
            environment,
            transport,
            log,
            recorder,
            new SequencerMigration(settings.sequencer().endOfDay()),
            disks.data(),
            partition ->
                new FeedClient(
                    environment,
                    identity.cluster().getTransportSettings(partition),
                    transport.getKeyring()));
    log.requireWitnesses();
    log.setListener(hooks.decorateLogListener(sequencer));
    transport.getBulkTransport().listen(sequencer.getRestorePoints().createHandler(log));
    return new SequencerWithLog(sequencer, log, recorder);
  }

  private RecorderContext createRecorderContext() throws IOException {
    ClusterConfig cluster = identity.cluster();
    NodeConfig node = identity.node();
    AuditBudget budget = new AuditBudget(node.address().getAddress(), disks.data().getTotalBytes());
    return new RecorderContext(
        self,
        environment,
        transport,
        cluster.getTransportSettings(node.partition()),
        disks.data(),
        settings.sequencer().minFreeDiskBytes(),
        budget.computeLimits(cluster),
        () -> budget.computeLimits(disks.storedSlotTables().apply(cluster)));
  }

  private NodeService createReplica() throws IOException {
    SnapshotStore snapshots = new SnapshotStore(disks.data());
    ReplicaContext context =
        new ReplicaContext(
            self, settings.replica(), environment, transport, snapshots, hooks.getApplyObserver());
    StagePreloader preloader =
        new StageMigration(
            self.role(),
            environment,
            snapshots.getFileStore(),
            settings.storage(),
            createPreloader(context));
    return new ReplicaService(
        context,
        localFiles -> {
          Stage.Loader loader = preloader.preload(localFiles);
          return files ->
              hooks.loadStage(stageFiles -> decorateStage(loader.load(stageFiles)), files);
        });
  }

  private Stage decorateStage(Stage stage) {
    return new Stage(
        hooks.decorateStateMachine(stage.machine()), stage.responder(), stage.prefetcher());
  }

  private StagePreloader createPreloader(ReplicaContext context) {
    FileStore store = context.snapshots().getFileStore();
    StorageSettings storage = settings.storage();
    return switch (self.role()) {
      case ORDER -> new OrderStagePreloader(context, storage);
      case RISK ->
          RiskStateMachine.createPreloader(environment, store, settings.replica().tableCapacity());
      case REPLY ->
          _ ->
              files ->
                  ReplyStateMachine.load(environment, store, storage, files).createStage(transport);
      case SEQUENCER -> throw new IllegalStateException(self + " is not a stage replica");
    };
  }
}
